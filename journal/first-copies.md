# First copies, and word of two receipts

## A burst of texts lost its copies

On a link of 2 s and 30 kbit/s, a paused relay added 1,167 ms to the p99 of four texts sent 0.6 s apart. Two limits held a
text's first copy back, and the second showed only once the first was gone.

| Step | Seeds in which a text of the burst lost a round trip (`TestAPausedLeadCostsNoTextOfABurstARoundTrip`) |
| --- | ---: |
| Before | 2 of 3 |
| A first copy does not wait for the 3 KiB of unanswered bytes that bound repeats | 4 of 10 |
| And first copies have an account of their own, with 5 s of the share as its burst | 0 of 40 |

A link's first 40 texts take a third way too, and those last copies spent the share that the next text's first copy needed.
An account of their own was not enough with the usual burst of 2 s: the device had measured 1,285 bytes a second on a link
of 3,750, so each copy cost 1.4 s of the share. The price is that a link which has just slowed may get a copy of each text
that the ledger admits, which is 4 KiB of them.

Sending the copy after 2 ms, and not 60, lost. With 5% of packets lost in fades, the p99 on LTE rose from 133 to 186 ms.

## A link that only seemed thin

`TestAWithholderCostsNoRoundTripWhileDisksStall` passed at its own seed, and failed at 10 of the first 14. In each run that we read, one text's first copy had waited a round trip for
checks. Only handshakes time the downlink, so a link of 30 kbit/s often passes for a thin one, and two texts with their copies then pass for a queue.
A first copy now waits only if both directions are thin, and 2 of 24 seeds fail. Those two show the same wait.

There both directions were rated just under 10 kbit/s, and the queue was reckoned at 2 kbit/s, so that two texts with their copies came to over 3 s. For a first copy it is now reckoned
at the uplink's measured rate. The thinnest link is treated as before, and a late check still holds the copy back. 5 of 48 seeds failed before, and none after.

## The two links that missed 70 ms

One run on real packets had a failing relay add 88 ms at 64 kbit/s, and 81 ms at 700 ms. In the simulation with its jitter taken out, the first three texts of a burst
lose at most 61 ms on both links, whichever ranks are paused or withhold at the two ends. That is the copy's delay. We guessed that three `Prefer` frames made the excess, and measured again
(`tail.py --burst 4`, four faults, two seeds, a busy machine).

| | The calm p99 | With a fault | Each text's own extra, at the p99 |
| --- | ---: | ---: | ---: |
| 700 ms, 100 kbit/s | 783; 784 ms | 831 to 844 ms | 64 to 75 ms |
| 50 ms, 64 kbit/s | 252; 429 ms | 216 to 240 ms, and once 339 | 65 to 72 ms, and once 160 |

At 700 ms a fault adds 47 to 61 ms. No change here is known to explain that, so the 81 was probably noise. At 64 kbit/s the calm tail is the longer one, so the difference says nothing.
Its cause is not traced. With three relays answering, that link carries more copies than with two.

## Two relays have it

Beside a dead home relay, `saved` took 28 s on LTE, because [it waits for the search](saved-beside-the-silent.md). The receipts
had come long before. A message that lacks only the search now has the place `two_relays`.

- A new state between `queued` and `saved` would have broken each program that compares states.
- A `reason` would have read as "waiting", and ends `SyncUntil`'s wait.
- The place is not stored, since receipts are not. It needs the freshness proof, so a device that hears only two seized relays never shows it.
