# A refill of many files stood still (COR2)

**Who found it.** An independent test of the relays, with `bug-core-refill-of-many-files-stands-still`.

**How it showed.** After one burn, a replacement with thousands of photos to fetch threw away 97% of what it was sent. Its cell stayed unsafe for hours.

**Cause.** A source says nothing of a transfer until its turn comes. Each new offer ended every transfer that had been silent for 10 s, and opened it under a
new handle. The chunks that were on their way under the old one were dropped. Both cellmates also sent the same files in the same order.

**Fix.**
- Silence ends no transfer. The request is repeated under its handle, which still mends one that a relay has dropped, and the source keeps its place in line.
- A transfer whose source is bringing other blobs does not count as idle.
- A second source is asked after a wait that is drawn by lot, so its line has another order. Each source is told how far the other has come.

| Files, at 2 Mbit/s | The link needs | Before | Now |
| --- | ---: | --- | --- |
| 1,024 of 30 kB | 122 s | 73 files after 429 s and 92 MB | 149 s, 31 MB |
| 48 of 700 kB | 134 s | 358 s, 83 MB | 155 s, 36 MB |

**Cost.** A liar that keeps itself busy now holds a file of a refill back for 5 to 15 s, and not for 5. A file that a sender waits for is not held back.

**Test.** `TestARefillGoesAtThePaceOfTheLink`, whose simulated runs are in the table.
