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
