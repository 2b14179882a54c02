# The changes of a manager on 3.0.0 are lost after a cut

**Who found it.** An independent test of cuts with phones of 3.0.0.

**Promise.** A manager can change a team, and members send each other the changes that they lack (TEAM-1, TEAM-8).

**How it showed.** Amina, on 3.0.0, was appointed after a cut, and then took [a farewell from before it](old-phone-stays-out-after-a-cut.md). She added emil and removed the other manager, each with exit status 0.
A member on 4.0.0 took neither change in 150 s, and showed no doubt. His posts were refused with `old_list`.

**Cause.** Her changes name the old removal as a parent, which a cut list lacks, so `judge` in `endpoint/teams/take.go` sets them aside as early.
The question for her whole list has a cut version. That is above hers, so 3.0.0 does not answer it.

**Script.** `cases/bug-team-old-managers-changes-are-lost-after-a-cut`.

**Fix.** A change that follows the cut does not lack a parent which the cut's restatement had seen.

**Test.** `TestAChangeMayNameAParentThatACutHasDropped`.
