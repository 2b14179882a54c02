# Two old notes on quotas and memory no longer hold

Covers K36 and K80. **Found** in this journal. Both were written before the present message layer, and had not been tried since. Neither needed a change.

| Id | The note | Today | Test |
| --- | --- | --- | --- |
| K36 | After a cell has lost mail, a sender whose quota is full moves one letter every 4 s, and uploads its whole backlog each time. | An owner takes no letter behind a gap, so no receipt hides a refusal. 120 texts came in 2.2 s, with 206 uploads. | `TestABacklogThatACellHasLostComesQuicklyThroughAFullQuota` |
| K80 | A relay's memory grows with the acks of files. | Those are ordinary answers, which lie on disk. The tables of claims, files and mailboxes are no larger after 55 files than after 5. | `TestFilesThatWereDeliveredLeaveNothingInARelaysMemory` |
