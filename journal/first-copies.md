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

## Two relays have it

Beside a dead home relay, `saved` took 28 s on LTE, because [it waits for the search](saved-beside-the-silent.md). The receipts
had come long before. A message that lacks only the search now has the place `two_relays`.

- A new state between `queued` and `saved` would have broken each program that compares states.
- A `reason` would have read as "waiting", and ends `SyncUntil`'s wait.
- The place is not stored, since receipts are not. It needs the freshness proof, so a device that hears only two seized relays never shows it.
