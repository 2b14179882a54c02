# A cut keeps an offline manager's removal, and drops her undoing of it

**Who found it.** An independent test of teams.

**Promise.** If a manager was offline across a cut, her phone signs her changes again (`docs/teams.md`).

**How it showed.** Such a manager removed someone, and added her again at once. When the phone came back, that person was out on every phone, and no change was in doubt.

**Cause.** A cut judged a late change by its kind, since nothing showed whether the restatement had seen it. The other manager's phone repeated the removal, and that
repeat looked like a new choice. Her own phone noted no miss for the addition, since the cut list still had that person. A display name that she gave meanwhile was lost too.

**Script.** `cases/bug-team-cut-keeps-a-removal-and-drops-its-undoing`.

**Fix.** A restatement names the changes that it has seen, and a repeat names the removal that it repeats (`protocol/team/seen.go`). An addition that has seen a removal has then seen all its
repeats. That replaces the guesses by a change's date, by the time of a restore and by who had followed it. The same evidence mends these:

| How it showed | Test |
| --- | --- |
| A display name was lost in a cut, or to a restatement that crossed it. | `TestACutLosesNoDisplayName`, `TestARestatementReplacesNoDisplayNameThatItHasNotSeen` |
| A removal that had been delivered and undone was repeated, by its signer's phone or when 3.0.0's `team set` sent it again. | `TestWhatARestatementHasSeenIsNeverRepeated`, `TestALateRemovalIsRepeatedOnceThoughItComesAgain` |
| A restored manager's true removal was only a doubt. | None of its own: no rule asks about a restore any more. |
| A late addition whose signer repeats nothing, and a late removal of someone who had been appointed meanwhile, were dropped in silence. The first is now a doubt, and the second [is repeated](a-late-removal-loses-to-an-appointment.md). | `TestTheUndoingOfARepeatedRemovalIsMissedToo`, `TestALateRemovalOfSomeoneWhoWasAppointedMeanwhileIsRepeated` |

**Test.** `TestARemovalAndItsUndoingBothOutlastACut`, and `TestLateChangesEndAsTheyWouldWithoutACut`, which passed 600 seeds.

**Failed attempts.** A doubt at the repeating manager left the person out. Then the script still failed, since the repeat reached the signer ahead of the cut. Holding back a repeat that
lacks its parents was not enough: the removed person's phone passed it on with her farewell. So the signer's phone leaves repeats out when it works out what it has missed.

**Not built.** The merge could keep each unseen change by itself. But the dropped history is what shows that its signer was in office, and which removals she had seen.

**Cost.** A restatement grows by about 10 bytes for each change, up to 16,000 changes. A change that may be older than those is shown as a doubt.
If a rename crosses a restatement, a phone of 3.0.0 may show the old display name.
