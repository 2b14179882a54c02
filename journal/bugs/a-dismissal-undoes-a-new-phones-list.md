# A dismissal undoes a list from the founder's new phone

**Who found it.** `TestADismissalBringsBackNobodyWhomANewPhoneLeftOff`, when a change to acks moved its timing. It had passed with its one seed, and failed with two others of ten.

**How it shows.** A manager who is cut off dismisses the founder, while the founder's new phone sets the list. When the manager is back, a member's list changes again.

**Cause.** The member who was left off showed the manager her farewell, which is the new phone's cutoff without the list that follows it. Any removal from a member was taken, and that one alone drops everyone.

**Fix.** A member's word no longer takes anything away. The whole list counts since it [was saved before the dismissal](../team-evidence.md). The test now runs 40 seeds.
