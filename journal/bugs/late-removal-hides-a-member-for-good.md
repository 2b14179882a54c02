# A removal that comes after its undoing hides a member for good

**Who found it.** An independent test of teams.

**Promise.** TEAM-3 and TEAM-8.

**How it showed.** A manager who had been away across a cut removed someone, while one member's cell was down. The other manager repeated that, and later listed that person again.
The first removal reached the member last. At the managers' own version, his list and his posts then left that person out, and `send --team` said "2 of 2 delivered".

**Cause.** `MissedOf` does not see that the list has already repeated the removal, and undone it. So the member stores a miss that no manager will repeat, and only another removal settles it.

**Script.** `cases/bug-team-late-removal-hides-a-member-for-good`.

**Fix.** If the list has removed her since the cut, and listed her again, the late removal is not sure. A member ignores it, and a manager is asked.

**Test.** `TestARemovalThatMayHaveBeenUndoneIsNotSure`.
