# A demoted manager's newcomer was never told that she was out

**Fixed.** `FAULTS=all cases/load` found it, at seed 1030103.

**How it showed.** A manager on a lossy link had been demoted, and did not know. She added someone. Every other list rightly left that person out, but her own phone showed her in the team for good, even after she had posted.
She would have got no post, and known of no reason.

**Cause.** A device takes a manager's removal of a member ahead of the changes before it. Its next change names that removal as a parent, and so follows all that the removal follows, which here was her own demotion.
A farewell held only removals, and changes made at the same time as the addition. So it was empty, and none was sent. The record shows only the lists and their versions, and the test gives the same by that route.

**Fix.** A farewell also has the dismissals that a void addition follows. The demoted manager's device sends it as soon as it learns, and any manager's does when the newcomer posts.

**Not chosen.** A change could leave such a removal out of its parents. It could then never add that member again, until the rest had come.

**Test.** `TestWhomADemotedManagerHasAddedIsToldThatSheIsOut`.
