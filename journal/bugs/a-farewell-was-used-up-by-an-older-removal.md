# A farewell was used up by an older removal

**Who found it.** `load-teams-in-turn-with-absences`, on the real programs of 5a5de8f3: one team of 360, in each of two runs.

**How it showed.** While she was away, someone was added, removed, added again, and then removed by a newly appointed manager. When she came back, her device showed her as a member, with a list that was out of date.
It stayed so until she posted, and that post went by the old list.

**Cause.** A farewell holds all of a person's removals, and the new manager's came ahead of the other's mail. On the first list only the first removal could count. The device took that one, and dropped the message with the last removal in it.
The second list then arrived, and knew of every removal that the device had kept.

**Fix.** A farewell that still has a removal of this user which could not be taken is kept aside, and judged again on the next list.

**A wrong guess.** We first kept the farewells that were already waiting when a removal came. That changed nothing, since this one had been taken, and was not waiting.

**Test.** `TestAFarewellThatComesEarlyOutlastsAnOlderOne`.
