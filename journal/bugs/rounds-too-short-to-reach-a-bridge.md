# After a break, the rounds were too short to reach a bridge

**Found by** an independent test of links and bridges. It came with [the rounds](a-break-shows-the-bridges.md), broke promise 3, and was in no release.

**How it showed.** A phone on a quick link lost its network for 50 s. When that returned the relays were blocked, and all three of its bridges worked.

| Seconds until it had the new roster, in one run each | 3.0.0 | Rounds of 3 s | Rounds of 13 s |
| --- | ---: | ---: | ---: |
| The first name server is silent, so a look-up takes 5 s | 6 | 184 | 5 |
| The link now has 30 kbit/s, and a round trip of 2 s | 18 | 195 | 19 |

**Cause.** `roundLength` in `endpoint/ways/rounds.go` allowed 3 s and four round trips, as they were timed before the break. `hangUpOnBridges` then ended each look-up and each call
that was under way, and the next round began from nothing. Only every tenth round was long.

**Fix.** A round lasts 10 s longer.

**Tests.** `TestABridgeIsReachedIfTheLinkComesBackFarSlower`, `cases/bug-ways-slow-name-server-hides-the-bridges` and `cases/bug-ways-link-that-comes-back-slow-finds-no-bridge`.

The rounds have since been [taken out](a-break-shows-the-bridges.md). The tests stay.
