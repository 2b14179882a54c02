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

## The cases

Of 221 scripts for single bugs, 10 lost their subject, and 171 were deleted. For each of those, its first sentence was compared with the names of the tests
that its write-up gives, and those tests were found to exist. The tests' bodies were not read, and the bugs were not put back. A script stayed if its bug is open, if its write-up names no test or says that only the
script covers some part, or if no test's name has its trigger. That left 40. [A later check](test-of-the-record-and-old-programs.md) read the tests of 15, and put four scripts back.
Twelve rigs went with them. `cases/` went from 14,900 lines to 7,700.

## The phone bindings

No test reached 33 functions of `mobile`. Twelve new tests reach them all, through real relays. They found no fault.
