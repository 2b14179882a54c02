# A photo crawls on a link with a long round trip

**Open.** Found by an independent test of links and bridges. It came with [the ledger of unanswered bytes](mail-filled-a-link-that-had-slowed.md), whose stated cost is a round trip or two.

**How it shows.** Six phones each send a photo of 300 kB over a steady link of 256 kbit/s, with a round trip of 2 or 2.5 s. Five took from 70 to over 100 s. With 3.0.0 all took 22 to 29 s.
Long texts are as slow. At half that round trip nothing is lost.

**Cause.** A trace shows two steps.

1. The second flight of chunks takes two round trips, most likely because it is more than the kernel's first window. `pass` in `budget/unanswered.go` gives no credit for an answer that takes over 4 s, so the room stays near 8 kB.
2. `pace.Bulk` takes the rate to which it was held for the link's own. It then keeps to 8 kB a round trip even when the ledger has room.

**Script.** `cases/bug-link-photo-crawls-on-a-long-round-trip`.
