# A farewell was used up by an older removal

**Who found it.** `load-teams-in-turn-with-absences`, on the real programs of 5a5de8f3: one team of 360, in a run that kept its output.

**How it showed.** While she was away, someone was added, removed, added again, and then removed by a newly appointed manager. When she came back, her device showed her as a member, with a list that was out of date.
It stayed so until she posted, and that post went by the old list.

**Cause.** A farewell holds all of a person's removals, and the new manager's came ahead of the other's mail. It was judged on the first list, where its last removal could not count, and was then dropped.
If its sender was on that list, the device took the first removal from it. If not, it took nothing. The second list then arrived, and knew of every removal that the device had kept.

**Fix.** A farewell that has a removal of this user which the device has not taken is kept aside, also when the device is put out. It is judged again on each new list.

**What failed.** The first fix kept it only if it had put the device out. That passed a script in which the second manager was a member, and the real programs failed as before, since there she was not.

**Test.** `TestAFarewellThatComesEarlyOutlastsAnOlderOne`, with both.

## The change before it

A second seed of that load then left one team of 334 with her removal in doubt. The farewell was kept, but the change before it had been dropped when an older end of the team put her out.
Without that parent, the farewell seemed to cross that end, which had dismissed its signer too. Changes that lack their parents now outlast a removal, as they already did if they came just after it (`TestChangesThatComeEarlyOutlastAnOlderRemoval`).
