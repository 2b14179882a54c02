# An order to wipe was dropped

Covers `trust-replace-drops-a-noted-wipe`, and the leads that the note of `adopt --from` lacked the wipe and that a late `republish` withdraws a newer invitation.

**Who found it.** An independent test of the desk.

**How it showed.** `revoke --wipe` failed at a desk that did not know the phone. `enrol --replace` then exited 0, `status --check` passed, and the phone kept its mail.

**Cause.** A note was closed once no key could hold the name, whether or not the key had been told to wipe. A plain `revoke`, here or at another desk, closed it too.

**Fix.** An order to wipe stays open while the name has a key that it did not reach, and passes to each later note and through `adopt --from`. `republish` names the key, and the operator
answers with `revoke --wipe` or `--keep`. Until then that desk does not enrol or invite the name, since `revoke --wipe` would erase the new phone too. A note that `adopt` takes over also withdraws
other desks' invitations, which it had skipped.

**Not chosen.** Wiping the unknown key at the replacement. It may be the person's next phone.

**What can't be fixed.** A desk with no link shares no order of events with another. So an invitation from before its note looks just like one from after, and all are withdrawn. Going by the two desks' clocks
would let a wrong clock keep a thief's invitation alive. Going by the serial that it last read fails if one owner lied then. `republish` and `adopt` now say what they have withdrawn.

**Cost.** One more command before such a name gets its next phone.

**Tests.** `desk/wipe_test.go`, `TestAdoptFinishesANoteAgainstAnotherDesksInvitation`, `TestALateRevocationSaysThatItWithdrawsNewerInvitations`, and the `Office` sequences, which check that `status` warns until each phone is told.
