# The outbox never goes back

**Problem.** A sender reported "saved" and "delivered" as soon as it knew, and wrote them with its
next commit, up to 0.5 s later. After `kill -9` the outbox showed an earlier state than the user had
seen. No mail was lost, but a person could send an urgent message again, or doubt the first answer.
The simulation missed it because it forgot what had been shown at each start.

| Option | Cost |
| --- | --- |
| Wait for the disk before the protocol acts | Windows and `Back` would lag by a sync, and so would the recipient. |
| Report with the next lazy commit | `send` would return up to 0.5 s later. |
| **Act at once, ask for a sync, report after it** | One or two more commits a message at the sender. |

We built only the third. With 300 device processes on one disk at 600 messages a second, before
(three runs) and after (two; a third met another program's writes and had a p50 of 56 ms):

| | Before | After (86c9653) |
| --- | --- | --- |
| p50 until received, ms | 4.9 to 5.3 | 5.3, 5.9 |
| p50 until saved, ms | 6.2 to 6.5 | 8.3, 9.1 |
| Device CPU a message, ms | 5.0 to 5.2 | 5.9, 6.3 |

No step on a message's way waits for the new sync, unless the device commits something else just
then. The lab's devices share one disk, though, so there it costs the others a little.

We thought of holding "saved" back a few milliseconds, to share a commit with "delivered". But on
loopback six in ten already arrive within 0.1 ms of each other, and on field links they are a round
trip apart.

Rule 7 is still judged at the moment of the decision, since a new roster may arrive during the sync.
The endpoint marks that moment with `Vouched`, an event that apps never see. It stays in the shipped code, since the
simulation could otherwise check the owners' disks only a sync later, by when a false "saved" may have become true.
