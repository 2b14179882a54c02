# A dismissal undoes a list from the founder's new phone

Open. `TestKnownADismissalBringsBackNobodyWhomANewPhoneLeftOff` shows it.

**Who found it.** That test, when a change to acks moved its timing. It had passed with its one seed, and failed with two others of ten.

**How it shows.** A manager who is cut off dismisses the founder, while the founder's new phone sets the list. When the manager is back, a member's list changes again.

**Cause.** Not traced. It shows when the manager hears of the new list from a member, just after her dismissal has left.
