# Photos crawled on long links and on thin ones

**Found by** an independent test of links and bridges. It came with [the ledger of unanswered bytes](mail-filled-a-link-that-had-slowed.md), and was in no release.

**How it showed.** The links were steady, and nothing failed.

| Seconds to deliver a photo, in one run each | 3.0.0 | With the fault | Now |
| --- | --- | --- | --- |
| 300 kB at 256 kbit/s, with a round trip of 2 or 2.5 s | 22 to 29 | 70 or more for 5 of 6 | 24 to 31 |
| 20 kB at 8 kbit/s, with a round trip of 2 s | 31 to 61 | over 90 for 16 of 24 | 31 to 75 |

**Cause.** Traces showed three steps.

1. On a long link the second flight of chunks takes two round trips. `pass` in `budget/unanswered.go` gave no credit for an answer that took over 4 s, so the room stayed near 8 kB.
2. `pace.Bulk` took the rate to which it was held for the link's own, and kept to it even when the ledger had room.
3. A thin link counted as cramped from its start, and then sent one chunk at a time for three minutes.

**Fix.** Credit allows for two round trips, and only a thin link's chunks wait for room. A round trip must be over 6 s, not 3, to make a link cramped.

**Uploads that stood still.** Before the fix, a cramped link's upload also stood still for about 7 s in every 15. That was looked for again, in a build that takes every thin link for cramped.
In 18 simulated uploads of a minute, at 8 and 16 kbit/s, no pause between chunks was over 4.8 s, and each took 70 to 82 s, as with the usual build. With chunks held to the ledger as before, half took 120 to 194 s.
That build's real programs pass the second script below. The pauses of 7 s themselves did not show under either rule.

**Not traced.** At a round trip of 3.5 s the larger photo takes over 80 s, as it does with 3.0.0.

**Tests.** `TestALongLinkIsNotHeldToItsFirstBytes`, `cases/bug-link-photo-crawls-on-a-long-round-trip` and `cases/bug-link-photos-crawl-on-a-steady-thin-link`.
