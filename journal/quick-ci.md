# A CI that is quick enough to be run

## The problem

`.ci/run` took 33 minutes on 32 cores, and was seldom run whole before a landing. Its stages ran in turn, a plan that
[was made for two cores](runbooks-and-release.md#the-time-that-ci-takes-on-two-cores). Most of the race detector's time went on simulations:
a sample of 27 relay tests took 182 s of processor time with it, and 30 s without. And the loads that had found most bugs were only linted.

## Which tests leave the race detector

| Rule | Why not |
| --- | --- |
| A list of packages | The relay's and the endpoint's packages also have tests that start no simulation. A new one with real goroutines would be left out, and nobody would see. |
| A list of names, or a build tag | Someone must remember it. |
| Tests that start no goroutine | Each subtest is one, and relays check cards in parallel even in a simulation. |
| **A test skips when it starts a simulated network.** | Chosen. All else runs there by default, and the stage `simulations` runs what was skipped. |

A test that adds up what its subtests find then fails, since they all skip. That is loud, and one call of `sim.MaySkip` mends it.
The parallel checks of cards lose the detector's view from simulations. Every test with a real relay still has it.

## Side by side

With 16 cores or more there are five lanes. The linters, the cross-builds, the simulations and the models have a niceness of 19, since nothing in them
minds being slow. So `sim.Main` may use every core, where it had stopped at eight. The three lanes in real time each run at most a third
as many packages as there are cores. A smaller machine runs the stages in turn. A failure no longer hides the later stages.

Under the detector, with four packages sharing about four cores of a busy machine, the longest were `sqlitekv` (287 s), `devicedir` (172 s) and `mailbox` (169 s), of eight that were timed.

## The load

`cases/load` runs for 30 s with two cells, eight devices, six senders that are destroyed, and the ordinary faults. With its set-up and its rest it took 146 s on a
busy machine, for 653 messages. Restores and new phones are left to longer runs, whose verdicts a person should read.

Two faults of the load itself had given false alarms. The records of those runs were not kept, so the first cause is inferred.

- The checker knew a recovered message by the time at which the rig first saw it. If the device is killed just then, that is seconds later. In a record whose sightings were delayed by 6 s, the old checker no longer traced two late messages to `recover`, and gave them another cause. The new one, which also goes by positions, traces them.
- The rig killed `inbox --follow` to upgrade a device, and the checker then found that it had skipped mail.

## Measured

The first whole run, at `0bbd1d06` in a fresh clone on 32 cores, took 17.4 minutes, which misses the aim of 15. The longest lane was `release` (940 s) and then `load` (91 s).
`release` builds everything twice, once with an empty cache, and compresses the web app each time. The other stages took: `race` 674 s, `test` 456, `simulations` 313, `lint` 284, `cross` 248 and `phones` 158.

## The cases

Of 221 scripts for single bugs, 10 lost their subject, 59 are here, and 152 are deleted. At first 171 were, with twelve rigs, since the names of the tests in their write-ups matched their first sentences.
[A later check](test-of-the-record-and-old-programs.md) read the tests of 15, and put four scripts back. `cases/` went from 14,900 lines to 8,600.

Each of the other 167 was then compared with the bodies of its tests, so none rests on a name alone. That was a quick reading, of the claim at the script's head and of the test functions, but of few of their helpers.
The script's own steps were read for only 17, and the write-up for 13. No bug was put back to see a test fail. These 15 scripts came back. All 15 pass.

| Script, after `bug-` | What its tests do not reach |
| --- | --- |
| `client-cancelled-roll-call-goes-to-the-rest` | that `cancel --post` withdraws the rest, since the tests do that themselves |
| `client-queued-call-for-help-shows-as-delivered` | deleting the cancelled answer, which is what showed `delivered` |
| `client-post-goes-to-a-managers-new-key-unasked` | a post after the manager's key has changed |
| `client-camp-brings-a-deleted-roll-call-back` | the camp, since the test reports the gap itself |
| `client-give-up-before-a-backlog-is-never-told` | the relays and the recipient |
| `core-restored-senders-text-overtakes-a-saved-one` | a real restored sender, since the test makes its letters |
| `mail-busy-recipient-loses-key-marks` | the restore and the repeats, since the test only counts marks |
| `ops-recover-is-sure-while-two-disks-are-out` | the exit status of `recover` |
| `ops-recover-shows-a-standbys-repeat-twice` | both copies in one recovery |
| `ops-import-hides-a-new-phones-deal`, `ops-repeated-enrol-spoils-a-restored-desks-deal` | the phone, and the later `bridges retire` |
| `ops-second-absence-replaces-the-whole-backup` | the backup's file |
| `team-post-that-overtakes-its-senders-removal-is-unmarked` | a suspended phone in a team of two managers |
| `input-failed-swap-fills-a-couriers-disk` | a full disk, since the test sets that flag itself |
| `link-photo-crawls-on-a-long-round-trip` | a photo on a link, since the test has only the link's budget |

Some that stay deleted also have only a test of the part that was at fault, such as the two about a courier's stuffed stick. So do some that need a running 3.0.0, which this release no longer talks to.

## The phone bindings

No test reached 33 functions of `mobile`. Twelve new tests reach them all, through real relays. They found no fault.
