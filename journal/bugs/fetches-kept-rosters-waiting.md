# Requests for blobs kept rosters and revocations waiting

Covers `roster-burned-relay-stalls-its-cell-with-fetches` and `roster-fetches-keep-roster-off-relays` (R1).

**Who found it.** Independent tests with a lying relay, and with one enrolled phone.

**How it showed.** 400 kB/s of requests kept the next roster off honest relays for minutes, and their memory grew without bound.

**Cause.** Each request queued a read of 256 KiB, which ran even after the request was withdrawn. It was charged to nobody, in the one
queue that also stored rosters.

**Fix.** Readers wait, and no work is queued for them: links take turns, one read each and four in all, and a link rests after a read that it
withdrew. Background work has three lanes with workers of their own: rosters and records, files, and the rest. Every other user of the
background has one job at a time (chores, the roll, each courier).

**Cost.** A link reads one piece at a time.

**Tests.** `TestAFloodOfFetchesQueuesNoWork`, `TestJobsThatHangHoldUpNoOtherLane`.
