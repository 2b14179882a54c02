# Liars cost a thin link more than their bytes (N6)

**How it showed.** We had said that at 2 kbit/s the minute has room for 28 liars. That was arithmetic. With 19, seven of eight simulated runs took 63 to 80 s.
And with 56 liars a link of 16 kbit/s did worse than one of 8.

**Causes.**

1. An answer was thrown away if a repeat of its question was waiting for the link. On a full link most were.
2. A pass fills a thin link, so answers came after over 3.5 s, and each question was repeated. Repeats go before pieces, so no claim was fetched for 20 s.
3. A slow link that was not thin dialled without waiting for answers, in case only TCP passed. The liars then filled it with forged rosters.

**Fix.** An answer withdraws the repeat. A thin link's repeat waits for the latest answer's time and a second more. Every slow link finds out beforehand whether datagrams pass.

| Seconds, over eight seeds, with false claims of 180 bytes | Before | After |
| --- | ---: | ---: |
| 2 kbit/s, 19 liars | 28 to 80 | 28 to 60 |
| 16 kbit/s, 56 liars | 38 to over 100 | 33 to 46 |
| 4 kbit/s, 56 liars | | 55 to 66 |

**56 liars at 2 kbit/s still win.** Their claims come to over 60 s of the link. The plan was to have the root sign each version apart, so that a first answer of 120 bytes proves a claim.
We did not build it. That signature is public: any seized relay gets it with one datagram to the honest one, replays it, and then garbles the update as before. It would have passed the test only
because the lab's liar sends zeros, and would have added 64 bytes to every burn and every question. Pieces that each prove themselves would work, at about 120 bytes a liar. But the root would have to sign
each difference, which helps only a device that is one roster behind, and by arithmetic it ends at 57 s.

So that case is a limit in the threat model's table, as are N7 (no datagrams), N9 (a link that slows behind a deep buffer) and N10's lost datagrams. Their expected failures gave way to a test of each row.

**Tests.** `TestALateAnswerCountsAndWithdrawsTheRepeatThatWaits`, and `search_links_test.go`.
