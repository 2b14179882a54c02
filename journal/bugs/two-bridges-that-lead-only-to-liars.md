# Two bridges that lead only to liars delayed a burn (K51)

**Who found it.** A run of real phones behind bridges, on links of 30 kbit/s and 2 s. Two of the three gates reached only liars, and the phones stalled for 14 s as they started.
One of 120 had the burn after 67 s. [The journal of the ways](../ways.md#the-slow-links-long-tail) has what was tried.

**How it showed.** The simulation has the same link, twelve relays of which six withhold the burn, and no mirror in reach. Each row has 64 seeds.

| Calls to honest relays, at the two bridges | The phone froze for 14 s | Over 60 s | Over 80 s | Over 120 s | Slowest |
| --- | --- | ---: | ---: | ---: | ---: |
| are dropped | yes | 14 | 0 | 0 | 66 s |
| are dropped | no | 7 | 0 | 0 | 66 s |
| stall after the handshake | yes | 64 | 24 | 1 | 192 s |
| stall after the handshake | no | 63 | 16 | 5 | 206 s |

The manual allows 20 s more for a second bridge that stalls, so the limit in the last two rows is 80 s.

**Cause.** Every visit took the bridges in the same order. So all six went through the second seized one, whose trial lasted 24 s, and only then through the third. We had wrongly blamed the freeze.

**Fix.** Once a gate has failed its trial by hiding relays, each visit begins with another of the remaining bridges (`waysToTry` in `endpoint/ways`).
With the freeze, 64 seeds of each kind then took 58 s at most. It was not tried on real packets.

**What failed.** The first form of this began as soon as the roll was lacking. In a plain block it then showed all three bridges, and failed `TestBridgesThatAreIdleStayUncalled`.

**Cost.** Such a phone calls its third bridge a few seconds sooner.

**Test.** `TestTwoBridgesThatLeadOnlyToLiarsHideNoBurn`.
