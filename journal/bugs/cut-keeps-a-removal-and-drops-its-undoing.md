# A cut keeps an offline manager's removal, and drops her undoing of it

**Who found it.** An independent test of teams.

**Promise.** If a manager was offline across a cut, her phone signs her changes again (`docs/teams.md`).

**How it showed.** Such a manager removed someone, and added her again at once. When the phone came back, that person was out on every phone, and no change was in doubt.

**Cause.** The other manager's phone repeats the late removal. Her own notes no miss for the addition, since the cut list still has that person.
For the same reason, a display name that she gave meanwhile is lost.

**Script.** `cases/bug-team-cut-keeps-a-removal-and-drops-its-undoing`.

**Fix.** A manager who has repeated the removal is shown the later addition as a change in doubt.

**Left.** The script still fails, since it confirms nothing. That doubt has been seen only in the unit test. Display names that were given offline across a cut are still lost.

**Test.** `TestTheUndoingOfARepeatedRemovalIsMissedToo`.
