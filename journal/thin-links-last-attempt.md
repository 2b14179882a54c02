# The last attempt at thin links

One patch mended K49, K51, K56, K57 and K58 together, and failed six tests of other cases. We took it apart, and ran each piece against those tests.

| Piece | What it mended | Result |
| --- | --- | --- |
| A run hands its search to the next | K58, in part | [Landed, and undone](bugs/restarts-put-off-the-search.md). It held up the mail of short wakes. |
| Visits begin with different bridges | K51 | [Landed](bugs/two-bridges-that-lead-only-to-liars.md), once it waited for a gate to fail its trial |
| A silent thin link asks at half its rate | Three lost datagrams at 30 kbit/s | [Landed](bugs/promise-3-was-reworded.md) |
| A dial is made when it is due | A part of K49 | [Landed](bugs/a-link-that-slows-after-the-last-roll.md) |
| Dials do not wait for datagrams that cannot pass | Nothing, by itself | Dropped |
| A link that turns slow times a bare connection | Most of K49 | Dropped. It dials relays just when they may be overloaded, which `TestAnOverloadedFleetRecovers` counts. |
| A quick link learns whether UDP passes. If so, datagrams replace knocks and dials when it falls silent. If not, its dials last 11 s. | K57, from 7 late of 16 to none, and K56 | Dropped |

The last piece failed three tests, also when only rosters of up to 160 relays had it:

- `TestFreshnessProofsThatStayLateStartNoRush`: six devices dialled 73 times, where 30 are allowed.
- `TestInALargeRosterADeviceThatStartsVisitsNoRelay`.
- `TestBridgesThatLeadOnlyToLiarsHideNoBurn`: 61 s.

It did nothing for K48, in which 15 runs of 16 stayed late.

## No regression since 3.0.0 shows

On a loaded machine, the scripts of thin links had failed 4 of 6 runs, against 1 of 6 for 3.0.0. So 832e7d78 and 3.0.0 took turns, on real packets and a busy machine.

| Failed runs of 6 | 3.0.0 | 832e7d78 |
| --- | ---: | ---: |
| `link-roster-on-a-thin-link` | 1, with 22 phones late | 1, with 3 |
| `roster-one-honest-relay-on-a-lossy-thin-link` | 1; 67 s | 1; 65 s |
| `roster-link-falls-to-2-kbit-with-mail-on-it` | 0 | 0 |

All four failures came while the machine had at least five times more work than cores. Six runs could not show a small difference.

## The table on real packets

These are rows of [the threat model's table](../docs/threat-model.md#the-link-that-promise-3-needs), with 60 relays on a busy machine. Each had 18 phones in three runs, behind buffers of 1.5, 8 and 30 s.
The code was that of a1feb2e7, and no phone restarted.

| The other relays | The link | The slowest phone |
| --- | --- | ---: |
| Blocked | 2 kbit/s, 2 s | 40 s |
| Blocked, and one datagram is lost | 2 kbit/s, 2 s | 52 s |
| Blocked, and three are lost | 30 kbit/s, 0.7 s | 35 s |
| The same | 30 kbit/s, 2 s | 47 s |
| Blocked, with no UDP | 30 kbit/s, 2 s | 41 s |
| In reach but cut off from that relay, with no UDP | 30 kbit/s, 2 s | 34 s |

The rows with liars were not run again. [Performance](../docs/performance.md#rosters-on-thin-links) has the run in which all others lie.

## Details that `docs/threat-model.md` gave until 5.0.0

try them all. The table gives a rate and a round trip at which the simulation does that in time. The fifth column
has the slowest link that has passed on real packets, with 60 relays.

| The only honest path is one relay, and | Bytes to try each other relay | 60 relays | 300 relays | Real packets | Why 2 kbit/s is too little for 60 |
| --- | --- | --- | --- | --- | --- |
| the others have the old roster or are blocked, and at most one UDP datagram to the honest one is lost | 44, or 52 with 4.0.0 | 2 kbit/s, 2 s | 30 kbit/s, 2 s | 2 kbit/s, 2 s | It is enough. |
| three datagrams to it are lost | up to 192 | 30 kbit/s, 0.7 s | 100 kbit/s, 0.7 s | 30 kbit/s, 2 s | Silence shows after 13 s, four passes take 45, and the roster 6. |
| one relay in each cell claims a roster that it does not have | 44, and for a liar as many as the new roster takes | 4 kbit/s, 2 s | 100 kbit/s, 0.7 s | not run | The roll is overdue after 22 s, the questions take 10, and the claims 27. |
| all the other relays make that false claim | about 340 | 16 kbit/s, 2 s | 100 kbit/s, 0.7 s | 30 kbit/s, 2 s | Refuting them takes 76 s. |
| the network passes no UDP | 1,150 | 30 kbit/s, 2 s | 1 Mbit/s, 0.1 s | 30 kbit/s, 2 s | The TLS hellos alone take 91 s. |
| a block has lasted a minute, and the link falls unnoticed during it | up to 350 | not found | not found | not run | A quick link that has lost UDP needs each relay dialled every minute. With the kernel's repeats and the datagrams, that is 385 bytes a second. |
| the device restarts every few seconds | 1,200 for each start | none | none | not run | A handshake and a roll take over 12 s, and each start begins afresh. |

Only the row without UDP holds for any design whose links look like HTTPS. The others are the arithmetic of today's datagrams.
On a worse link, or one that has just slowed, the roster may come late, which breaks
the promise. At 2 kbit/s, losing 3% of packets makes an occasional phone a few seconds late, as does a chain of
four neighbours whose links have just slowed. So keep a mirror, and open the relays' ports to UDP. Three things make this hard:

- The only way to refute a false claim is to fetch the roster. A signed version number would not help, since a
  liar can copy that from the honest relay.
- Every attempt can be lost.
- The link must have that rate free throughout the minute. Bytes in its buffer cannot be recalled, so a link
  that falls to 2 kbit/s while it carries mail or opens connections can stay full for over a minute. A seized
  relay can flood the link. If all of a device's connections are to liars, they can also make its link look
  slower than it is.
