# A bad sector in the last commit passed for a torn write (N40)

**Cause.** The log's length was written after each commit, and not synced. After a power cut it could be the length before, and then a confirmed commit with a bad sector
looked like one that the cut had torn. The device went back by one commit in silence, and could give a position twice.

**Fix.** The length is synced before the commit is confirmed. The loss is then reported, and the repair runs.

**Cost.** A second sync for each commit on a device. It cannot share the first: a length that reached the disk before its frames would call every torn write damage.

**Test.** `TestABadSectorInTheLastCommitIsReportedAfterAPowerCut` in `sqlitekv`.
