# A cell at twice its best rate

**Problem.** Offered twice its best rate for 20 s, a cell should move 90% of that rate, and quiet senders' p99 should stay under 1 s.
Offered 32,000 a second, it moved 12,000 to 13,000, and that p99 was 20 to 29 s.

Figures of real programs are single runs with 2,000 devices on an idle 32-core machine, whose host took more CPU from some runs than from others.
A range covers the four steps of 5 s. `bench/overload.sh surge 19200` repeats them. A quiet sender writes less than a quarter of the average.

## The queue stood in the wrong place

[Admission](admission.md) assumes that a relay reads every frame at once. But the poller still had an older rule: while relays' links were behind,
devices got a ninth of the loop. Admission keeps 30 ms of work on those links, so they were always behind. Devices' frames then waited in the kernel for
up to 2 s, acks with uploads and quiet senders with busy ones. Nobody told them to slow down, and a message took 1.5 uploads.

| Change, each added to those above | Offered | Moved, thousands a second | Quiet senders' p99, s |
| --- | ---: | ---: | ---: |
| None | 32,000 | 11.6 to 13.2 | 20 to 29 |
| **Devices and relays get 4 ms each** (60b0b41c), at the top of a ramp | 32,000 | 20.0 | 1.2 |
| The same for 20 s, while the host took 205 s of CPU | 36,000 | 10.0 to 11.7 | 3.4 to 4.6 |
| Instead, 8 ms for devices | 36,000 | 16.8 to 20.0 | 0.9 to 3.5 |
| **Standbys step in for a lead that lags**, three runs | 38,400 | 12.6 to 18.9 | 0.8 to 9.8 |

## One owner falls behind

A cell goes at the pace of its two quicker owners, so that a liar cannot throttle it. The third is always a little slower, and its backlog grows for as long as the overload
lasts. Mail for the devices that it leads was saved in 50 ms, and arrived seconds later. No standby stepped in for a busy mailbox, since its letters kept moving.

Real runs on a shared machine were too noisy for this, so we gave simulated relays a cost for each frame, and the poller's turns.

| In the simulation, one relay at half speed | Quiet senders' p99, s |
| --- | --- |
| Recipients that seldom send | 1.0 to 7.0, and over 2 in five seeds of 6 |
| **A standby steps in after 250 ms while a cellmate lags** | 0.4 to 1.3 in 24 seeds |
| The same, with recipients that send too, as in the real workload | 0.4 to 5.3, and over 2 in four seeds of 8 |
| **In an overload, a standby that wins takes the lead at once** | 0.45 to 0.9 in 12 seeds |

The third row explains the last row of the first table. A device that had heard of the overload excused its lead, whatever standbys did. The last change
has not been timed on real programs. `TestQuietSendersDoNotWaitForARelayThatLagsInAnOverload` holds it.

Reading showed a fault in that last change. A lying standby need not wait, so one early push gave it the lead, with its penalty wiped. The overload then excused it
for sitting on each upload, for up to 32 s. Now the winner takes over only the pushing of mail, and only while the overload lasts
(`TestAStandbyThatWinsInAnOverloadTakesTheMailButNotTheUploads`). The simulated p99 is as before: 0.43 to 0.95 s in seeds 1 to 12.

Relays' links also share the loop by bytes now, and not by time. The relay that led the busiest mailboxes had filled its links with acks, and got 80 uploads a second
through beside its cellmates' 650. With three equal relays, the worst p99 of three seeds fell from 3.9 to 1.3 s.

## What failed

| Tried | Result |
| --- | --- |
| The cell waits for a third owner that is 150 ms behind | Real programs moved 15,600 to 20,400, with a p99 of 0.7 to 5.5 s in three runs. A liar could throttle the cell, so it is not kept. |
| An entry with many waiting senders tolerates a longer queue (e8155239, removed in a61e9a6a) | Nothing. An owner reads its links in turn, so a longer queue wins no larger share. |
| A standby steps in for the newest late letter (e6fcd630, removed in 0f1fa24d) | No better. |
| Not excusing a late lead (b3595faa, removed in 38199b13) | It seemed to gain nothing, and we blamed the workload. In fact the change lay in a branch that texts never took. |

## What is left

Senders get equal shares only within one entry relay. In a simulated cell where one relay had most of 200 senders, each of them got 3 turns a second, against 150 at the others.
That holds up quiet senders once those of one entry together need more than about a third of the cell.

## One slow disk

With each sync of one relay's log delayed by 500 ms, the p99 at 2,000 a second was 9.4 ms. It was 8.8 with no fault, and 14.5 beside a killed relay (one run each, with
rounds of 2 ms). A slow read would still stop the loop, and [first contacts used to read](relay-loop.md#a-second-pass).

## Timed in turn with 2.1.0

With forward secrecy on, at 03fa678f, the ramp gave 12,700 a second in all three runs, since the step of 16,000 had a p99 of 103, 146 and 412 ms. The next step, 19,200, passed in two
of them. The trials above had passed both, and 72e20ebd gave 16,000. We did not find what lengthens that one step.

In `bench/overload.sh storm`, at 5adb2343, the worst 5 s moved 1,800 (1,650) a second, against 1,974 (1,887) for 2.1.0. Quiet senders' p99 was 1.5 s (1.9), against 1.4 (1.6).
