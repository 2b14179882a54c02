# A cut of a team's history dropped changes that it had not seen

**Who found it.** The design of cuts noted the first row. The others were found by reading, and each was then shown by its test.

| How it showed | Fix | Test |
| --- | --- | --- |
| A manager who was offline across a cut lost her additions and appointments, with no word. | Her phone works out what the uncut history would give, and signs that again. If it lacks part of that history, it stores the edits and asks her. | `TestACutLosesNoAdditionThatItHasNotSeen` |
| A restatement removes again those who are out. That undid her addition of such a person. | Those removals are nobody's choice, so they do not overrule her. | `TestARestatementLosesNobodyWhoWasAddedAgainMeanwhile` |
| A member acknowledged a removal that had missed the cut, and posted to that person until a manager repeated it. | It stores the removal, and leaves that person out. | `TestAMemberPostsToNobodyWhoseRemovalMissedACut` |
| A phone of 3.0.0 that merged an old list with a cut one kept those who had been removed in between. | A restatement also removes again the latest 4,000 of those. | `TestRelease3BringsNobodyBackByMergingAnOldListWithACutOne` |

**Cause.** A cut took the passing of 500 changes as evidence that every manager had been heard.

**Not built.** A cut could wait for each manager's signature on the restatement. But one manager whose phone is gone would then stop all additions, and a standby's changes would still be dropped.

**Cost.** Up to 260 kB more in a restatement. A restored manager may be asked about additions of hers that were truly undone.
