# A phone of 3.0.0 stays out of a team after a cut, though it is added again

**Who found it.** An independent test of cuts with phones of 3.0.0.

**Promise.** A post reaches each other member, and a person who is added gets the list (TEAM-3, TEAM-9).

**How it showed.** Dara, on 3.0.0, was removed before the history was cut, and added again after it. Her phone went on showing `removed`. Chen, on 3.0.0, had joined after the cut.
She answered his first post with her old farewell, and his phone dropped her. His next post exited with 0, and she did not get it. The manager's list had her throughout.

**Cause.** Read from the code, and not traced: the cut list lacks the changes which show that the addition follows her removal. So for 3.0.0 the two cross, and the removal wins.

**Script.** `cases/bug-team-old-phone-stays-out-after-a-cut`.

Open.
