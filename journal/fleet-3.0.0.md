# The new message layer on many machines

## The questions

One machine has shown all that it can. It has run 30,000 devices on nine relays, 300 relays with 1,000 devices, and [models](roll.md) in which
slowed relays stand for a million. It cannot give 60 relays two cores each and hold their devices too. So these are open:

1. Do 40,000 devices keep the four promises through the specification's three failures, with letters, the roll and forward secrecy? Release 2.0.0 missed P3 there on links of 2 kbit/s.
2. Do full cells of 10,000 bear a start within 20 s, a burst, a burn and the loss of a site? The same 60 relays can rehearse that with 200,000 devices.
3. Does that hold at 100 cells, where each relay also has 299 peers, and a million keys to compute for the roll? Small rehearsals have misled twice before.

## 40,000 devices

Each is one run at 8219d75e. The 60 relays had two AMD EPYC cores each, in three sites 20, 30 and 40 ms apart. Devices had 128 cores, 625 to a process, with stores in memory
but for the freeze. Links were shaped above TCP, with datagrams, and there was no mirror. In the storm, other tenants took up to 64% of some machines' time.

| Run | Checker | Result |
| --- | --- | --- |
| `fleet-burn-storm` | Passed, 154,933 messages | A burn reached all of LTE in 0.8 s, and was safe in 2.2 s. The replaced cell's roster took 3.1 s, and was safe in 6.0 s. At 2 kbit/s they took up to 53 and 33 s, where 2.0.0 took 18 and 25. |
| `fleet-freeze` | Passed. 10,997 of 372,375 sends were refused, and the rest arrived. | The 1,200 victims warned after 29 s at the median, and all after 43 s. |
| `fleet-mixed-window` | **Failed**: P3 six times, by up to 140 s. All 446,486 messages arrived. | Every miss was on a link of 2 kbit/s, which 400 devices had. On the others the last device took 13 s. |

**A fault of the lab weakens these runs and the next.** Its steps named relays by host, while the devices' dialler handed it IP addresses. So the freeze's victims could not reach
even their hostile relay, a cut stopped only datagrams, and the check that nobody writes to a burned relay saw nothing.

## The rehearsal with 200,000

The same machines ran `million --scale 0.2 --cells 20`, with `--rush 20s` and 1,600 devices to a process. All 239,496 messages passed the checker.

| | Measured |
| --- | --- |
| The start | The devices' machines were saturated, and took 37 s to start them. All had a link at 42 s. At 64 s, 2% still lacked three, and 2,306 never had three at once. |
| The burn | The last device had the roster after 6.3 s. The p99 wait was 0.21 s. The cell was not safe before the cut, 25 s later. |
| A site is cut off | The p99 wait was 0.35 s. |
| It returns | **The median wait was 31 s, and the p99 75 s.** The devices' machines were 98% busy for a minute. |
| A relay's memory | 407 to 570 MB at the peak |

We therefore did not go on to the million. [What was found](a-site-returns.md) has a page of its own.

## Again, with the lab mended

These ran at 3a9d7fd8, with twice the cores for devices: 256. So the gains are not the changes' alone.

The rehearsal passed, with 239,146 messages and [these figures](../docs/fleet.md#larger-fleets). Relays had derived the roll's keys before the start. They were 90% busy during it.
The devices' machines were again saturated for 20 s after the site's return, and handed sends over up to 3 s late. At least one relay's machine stayed fully busy from then until the end, which we did not trace.

`fleet-freeze` **failed P3 once**, at 90 s and on 2 kbit/s. Of 372,736 sends 11,461 were refused, and the rest arrived.

**The third question is open.** At this density the million needs about 1,300 cores for devices, and 600 for relays.

## Mistakes in running it

Two runs were chained to follow the rehearsal on each machine. The devices' machines ended first, and met the last run's roster. That cost nine minutes of 260 cores, and repeated
[an earlier mistake](fleet.md#mistakes-in-running-it). Start a run only when the signer's share has ended.

## Before the million

Read again, the rehearsal's records show more than one busy machine. **All 20 relays of the returned site stayed saturated** for the 55 s until the devices stopped, or nearly as long.
The relays themselves used only 10 CPU seconds more than the others. The rest went to the kernel, and to the user-space tunnel through which these machines' packets pass.

The million can be paid for once, so two smaller questions come first:

1. How many packets a second does that tunnel carry, on two cores and on eight? That decides whether relays should share machines.
2. Do 300 real relays become ready, and what does a device machine need when its devices know 300 relays? One machine could not start them.

The tunnel has one thread. It echoed 74,000 datagrams a second on a machine of two cores, and about 140,000 on four or eight. 300 relays on twelve machines became ready at once, and
28,800 devices passed the checker there. At 1,200 to a core, the devices' machines were saturated by the start and by the site's return.

## The million: it failed

One run at 0bbe9111, on 1,820 cores. Three relays shared each machine of six cores, and 833 devices shared each core of theirs. All were to start within 20 s.
Other tenants took up to 72% of some machines' time.

**The network was overloaded by the start, before any message was sent, and did not recover in the five minutes that the run lasted.** Relays' machines took in about 90,000 TCP
segments a second throughout, and were over 90% busy. The devices' machines were 99% busy, and needed 74 s to start them all.

| | Target | Measured |
| --- | --- | --- |
| All have a link; three links | 30 s; 60 s | Half had one at 11 s. 109 never had one, and 9% never had three at once. |
| A burn reaches the last device | 5 s | Median 5.5 s, p99 27 s, last 152 s. The cell never became safe. |
| Messages | all arrive | Of 1,191,190, the median took 24 s. 34,451 had not arrived when the run was ended, and 710 of those were saved. Mail was still arriving then. |
| Promise 3 | kept | **Missed** by 138 devices. 11 writes went to the burned relay after the minute. |
| A relay's memory | 500 MB | Up to 928 MiB |

Our own time limit ended one of the 150 device machines before it had written its history. The checker therefore also reported its 6,666 devices as lacking the roster, 7,028 messages that
"nobody sent", and 6,325 that were "delivered" and never arrived. Those counts fit one machine's share, but we did not match them one by one. The table leaves them out.

**The cause, as far as we know it.** In the simulation a calm start costs about 46 frames for each device, beside TLS. Fifteen of them pass between relays, and with 299 peers hardly any share a packet.
50,000 starts a second fill a tunnel that three relays share. Late answers then bring repeats: 2.7 times the proofs, five times the requests for the roll, and ten times its answers.
Relays were also still deriving the roll's keys when the start began, 120 s after the enrolment.

**Wrong guesses.** We sized the machines by echoed datagrams, and expected a start to need a quarter of the packets that it did. The rehearsal of 300 relays had too few devices to show that.
We feared the site's return, and never got to see it in a healthy network.

The largest size that has passed is 200,000.
[Fewer repeats](a-million-start.md) came after this run, and have not been tried on many machines.

## 40,000 devices, once more

The two runs that the lab's fault had weakened were repeated at d1a9c38a, which holds back repeats on a link that has slowed. The machines were as before, and each ran once.
[The manual](../docs/fleet.md) has the times.

| Run | Checker |
| --- | --- |
| `fleet-burn-storm` | Passed, 152,872 messages |
| `fleet-mixed-window` | **Failed**: two devices missed P3, the slower at 80 s, and one wrote to the removed cell meanwhile. All 447,466 messages arrived. Before, there were six misses and 140 s. |
