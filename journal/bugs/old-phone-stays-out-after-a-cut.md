# A phone of 3.0.0 stays out of a team after a cut, though it is added again

**Who found it.** An independent test of cuts with phones of 3.0.0.

**Promise.** A post reaches each other member, and a person who is added gets the list (TEAM-3, TEAM-9).

**How it showed.** Dara, on 3.0.0, was removed before the history was cut, and added again after it. Her phone went on showing `removed`. Chen, on 3.0.0, had joined after the cut.
She answered his first post with her old farewell, and his phone dropped her. His next post exited with 0, and she did not get it. The manager's list had her throughout.

**Cause.** The cut list lacks the changes which show that the addition follows her removal. So for 3.0.0 the two cross, and the removal wins.

**Script.** `cases/bug-team-old-phone-stays-out-after-a-cut`.

**Fix.** A manager's phone that is shown such a farewell by a member adds her again, in a change that names the farewell as a parent. It does so once, and only for a removal that the cut's restatement had seen.

**Cost.** One more change. Phones of 3.0.0 leave her out until a manager on 4.0.0 has had her farewell. A removal that is over 16,000 changes older than the cut is not known to have been seen, so then she must upgrade.

**Test.** `TestAFarewellFromBeforeACutIsUndoneOnceForPhonesThatCutNothing`.
