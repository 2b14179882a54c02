# Two bridges that lead only to liars delay a burn

This is open.

**Who found it.** A run of real phones behind bridges, on links of 30 kbit/s and 2 s. Two of the three gates reached only liars, and the phones stalled for 14 s as they started.
One of 120 had the burn after 67 s. [The journal of the ways](../ways.md#the-slow-links-long-tail) has what was tried.

**How it shows.** The simulation has the same link, twelve relays of which six withhold the burn, and no mirror in reach. Each row has 64 seeds.

| Calls to honest relays, at the two bridges | The phone froze for 14 s | Over 60 s | Over 80 s | Over 120 s | Slowest |
| --- | --- | ---: | ---: | ---: | ---: |
| are dropped | yes | 14 | 0 | 0 | 66 s |
| are dropped | no | 7 | 0 | 0 | 66 s |
| stall after the handshake | yes | 64 | 24 | 1 | 192 s |
| stall after the handshake | no | 63 | 16 | 5 | 206 s |

The manual allows 20 s more for a second bridge that stalls, so the limit in the last two rows is 80 s.

**Cause.** It is not traced. We had blamed the freeze, which leaves a phone believing that its link is jammed or thin. But the minute is missed without it too.

**Test.** `TestKnownTwoBridgesThatLeadOnlyToLiarsHideNoBurn`.
