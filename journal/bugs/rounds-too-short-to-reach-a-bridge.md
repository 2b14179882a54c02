# After a break, the rounds are too short to reach a bridge

**Open.** Found by an independent test of links and bridges. It came with [the rounds](a-break-shows-the-bridges.md), and breaks promise 3.

**How it shows.** A phone on a quick link loses its network for 50 s. When that returns the relays are blocked, and all three of its bridges work.

| Seconds until it has the new roster | 3.0.0 | Now |
| --- | ---: | ---: |
| The link is as before | 3 | 3 to 12 |
| The same, but the first name server is silent, so a look-up takes 5 s | 6 | 184 |
| The link has 30 kbit/s, and a round trip of 2 s | 18 | 195 |

It has no mail meanwhile. The journal names the last row as a cost, but `docs/bridges.md` lists neither among the promise's limits.

**Cause.** `roundLength` in `endpoint/ways/rounds.go` allows 3 s and four round trips, as they were timed before the break. `hangUpOnBridges` then ends each look-up and each call
that is under way, and the next round begins from nothing. Only every tenth round is long, and ten take over three minutes.

**Scripts.** `cases/bug-ways-slow-name-server-hides-the-bridges` and `cases/bug-ways-link-that-comes-back-slow-finds-no-bridge`.
