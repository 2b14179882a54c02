# The end of a blackout at full size

This is the main job's worst case. In `fleet-blackout`, 40,000 devices lose their links for 58 s while they go on writing, and all return in one instant, 0.65 s after a burn.
By then 128,000 messages of 0.9 GB wait, nearly all of that in 5,500 long texts. New ones keep coming at 2,200 a second.

**Method.** 21 virtual machines of four AMD EPYC cores hold the 60 relays, in three sites 20, 30 and 40 ms apart, with `GOMAXPROCS=2`. Sixteen of eight cores hold the devices, 625 to a process, with stores in memory.
Links are shaped above TCP, and there is no mirror. The machines' packets pass through a tunnel in user space, with an MTU of 60,000. It took three tenths of a relays' machine, and the tables count it with the programs and the kernel.
Processors differ by up to twice between machines, and other tenants take time, so only runs on the same machines compare well. `bench/blackout.sh` plays the workload on one machine.

**The limit** for a device is its link's: three round trips to connect, and the bodies that wait. The relays' is arithmetic. A cell has 6,400 waiting messages, which is under half a second at its measured rate.
A relay has 2,000 handshakes, which is under a second. A machine takes in 130 MB, which is a second at a gigabit. So the relays need about 2.5 s.

## The first table: 5.0.0

One run of c9652592. All 285,909 messages passed the checker.

| Phase | Half | 90% | 99% | Last | Limit: half; last | Relays' machines until 90% | Devices' machines | Why the last were last |
| --- | ---: | ---: | ---: | ---: | ---: | --- | --- | --- |
| Connected, on any link | 5.9 s | | 27 s | 56 s | 0.61; 6.2 s | | | |
| Her waiting mail has moved, on any link | 24 s | 38 s | 59 s | 93 s | 0.61; 214 s | 35, 45, 1, 12, 7 | 45, 27, 0, 7, 21 | A long text on the same link (43%), and 2 kbit/s (40%) |
| The same, on LTE | 18 s | 35 s | 51 s | 65 s | 0.18; 4.6 s | the same | the same | |
| A short text from LTE to LTE that is due in the first 10 s | 13 s | 34 s | 52 s | 70 s | 0.06 s | | | |
| The burned cell is safe again | | | | 4.2 s | 1.4 s when calm | | | |

A machine's five figures are percentages of its cores' time: programs, kernel, waiting for the disk, stolen by other tenants, and idle. A relays' machine moved 42,000 packets and 174 Mbit a second.
The limit of the last device is over its time because the lab restores every link at the end.

The fixes up to a4ce34ba ran next, on the same machines, with a profiler on. LTE took 22, 37, 52 and 67 s, and the burned cell 52 s. So that cell's time depends on luck.

**Machines were busy, and mostly not with mail.** In the first ten seconds a device got 0.2 texts.

| For each device, from the return to the end | 5.0.0 | a4ce34ba | Needed |
| --- | ---: | ---: | ---: |
| Dials | 24 | 25 | 3 |
| Greetings | 18 | 18 | 3 |
| Datagrams | 50 | 53 | 0 |
| Proofs; rolls | 6.9; 7.9 | 7.2; 7.8 | 0; 4 |
| Uploads | 16 | 16 | 7 |
| Look-ups; questions about her devices | 12; 0 | 9; 15 | about 7, together |
| Requests and answers between relays | 197 | 241 | about 60 |
| TCP segments on its link: in the first 10 s; in all | 425; 1,800 | 446; 1,900 | |
| Relays' CPU | 63 ms | 64 ms | |

At 400 devices a device greets 10 times, so late answers nearly double the work. **The return is an overload that feeds itself.** Half of the devices still lacked three links after 25 s.

**A device in the dark is busy too.** It dialled 2.4 times a second, and spent 2.2 ms of each second deciding whom to try next. That filled three quarters of the devices' machines before the return began.

## The second table: after the first changes

One run on other machines of the same sizes, of ff18498c with the changes to short texts that landed just after it. It passed the checker.

| Phase | Half | 90% | 99% | Last | Relays' machines until 90% | Devices' machines | Why the last were last |
| --- | ---: | ---: | ---: | ---: | --- | --- | --- |
| Connected, on any link | 1.8 s | | 17 s | 62 s | | | |
| Her waiting mail has moved, on any link | 6.8 s | 12 s | 32 s | 69 s | 28, 44, 1, 9, 18 | 38, 26, 0, 1, 35 | 2 kbit/s (96%) |
| The same, on LTE | 5.4 s | 7.8 s | 11 s | 16 s | the same | the same | |
| A short text from LTE to LTE that is due in the first 10 s | 0.78 s | 4.4 s | 8.5 s | 15 s | | | |
| The burned cell is safe again | | | | 3.4 s | | | |

The overload no longer fed itself. The relays' machines were full for eight seconds, at 66,000 packets and 340 Mbit a second each, and then calm. A device still made 12 dials and 7 greetings,
and its mail at 2 kbit/s took 49 s at the median, where the link needs 10. So the next work was packets, and the thinnest links.

## The third table: after all the changes

One run of ce8c99da, on a third set of machines. [The verdicts](records/fleet-after-the-speed-work.txt) are kept.
All 285,909 messages came once and in order. **One phone at 2 kbit/s missed promise 3,** so the run failed the checker.

| Phase | Half | 90% | 99% | Last | Target | Relays' machines until 90% | Devices' machines | Why the last were last |
| --- | ---: | ---: | ---: | ---: | --- | --- | --- | --- |
| Connected, on any link | 2.4 s | | 17 s | 65 s | | | | |
| Her waiting mail has moved, on any link | 7.6 s | 14 s | 34 s | 69 s | | 28, 46, 2, 9, 16 | 38, 27, 0, 1, 34 | 2 kbit/s (94%) |
| The same, on LTE | 6.1 s | 9.1 s | 14 s | 22 s | 2; 6 s: missed | the same | the same | |
| A short text from LTE to LTE that is due in the first 10 s | 1.0 s | 5.2 s | 9.4 s | 14 s | 3 s: missed | | | |
| The burned cell is safe again | | | | 4.8 s | 10 s | | | |

**5.0.0 then ran on the same machines, and did far better than in the first table.** Those first machines were full at 42,000 packets a second, and these at 60,000. So this pair is the fair comparison, though each is one run.

| | 5.0.0 | ce8c99da |
| --- | ---: | ---: |
| Her waiting mail has moved, on LTE: half; 99% | 7.7; 42 s | 6.1; 14 s |
| A short text that is due in the first 10 s: half; 99% | 2.8; 36 s | 1.0; 9.4 s |
| The burned cell is safe again | 43 s | 4.8 s |
| Relays' CPU for a message | 6.3 ms | 4.0 ms |
| Packets on a device's link, in the whole run | 840 | 614 |
| Phones that missed promise 3; the slowest roster | 1; 61 s | 1; 65 s |

The tail fell to a third, and the median by only a fifth. The third table is also no better than the second, though a device now makes 9 dials and not 13, and a relays' machine moves 246 Mbit a second and not 340.
Relays took 30% more CPU for an idle second here, and we do not know whether the machines or the code did that. So **the later changes have shown no gain in waits at full size.**
They have their own counts in [the short texts'](spared-frames.md), [the long texts'](long-texts-in-a-return.md) and [the relays'](a-fleets-pace.md) pages.

The brief's three failures ran once each on the same commit:

| Workload | Checker | The slowest roster | Relays' CPU for a message |
| --- | --- | ---: | ---: |
| `fleet-burn-storm` | Passed | 28 s | 5.2 ms; 4.7 on the second table's machines |
| `fleet-mixed-window` | Passed | 34 s | 8.2 ms |
| `fleet-freeze` | **Failed** promise 3 for one phone; all mail came | 65 s; it was 59 in 5.0.0 | |

## The two phones that missed the minute

Both were among the 398 whose link falls from 30 to 2 kbit/s as the run begins, so they had little chance to measure it. Neither is traced beyond its history.

- In the blackout, device 23400 had a post to seven people queued. It got the first roster 0.2 s after the return, and had a link to no relay until the lab restored its link at the end. It got the second roster then, after 65 s.
- In the freeze, device 4800 exchanged about a text a second with one colleague, which is more than its link carries. The first roster took 18 s, and the second, published 10 s after it, 65 s.

They look like the expected failures for a link that falls during a block, and for mail on a link that has fallen. Among those 398 phones the blackout's second roster took 8 s at the median and 22 s for nine in ten,
where 5.0.0 took 14 and 29 on the same machines. Its slowest took 56 s in one run and 61 s in the other. So the typical phone gained, and the tail did not.

## The main number

`tail.py --burst 4` ran on an otherwise idle machine of 32 cores, alternately for the two commits, with all five links and four faults at once. That took two thirds of the cores, so single runs are noisy.
These are what the worst fault added to the p99, in ms, in each of three runs.

| Link | 5.0.0 | 1243b193 |
| --- | --- | --- |
| 60 ms, 8 Mbit/s | 89, 53, 57 | void, 66, 67 |
| 50 ms, 64 kbit/s | 266, void, 262 | 37, void, 256 |
| 200 ms, 1 Mbit/s | 54, 57, 60 | 123, 61, 76 |
| 700 ms, 100 kbit/s | 65, 55, 62 | 89, 62, 61 |
| 2 s, 30 kbit/s | 117, 59, 117 | 67, 60, 116 |

A void run's calm twin was slower than most of its faults. The two quick links looked worse, so they ran again alone, on 8543dd7c with and without a busy relay's longer rounds. A fault then added 55 to 61 ms with them,
and 57 to 61 without. The rounds add 5 ms to every text, with or without a fault. 5.0.0 was not in that second comparison; its published figures are 55 and 56.

## What stands in the way

| Missed target | The measurement | What would close it |
| --- | --- | --- |
| Waiting mail in 2 and 6 s; a text in 3 s | The relays' machines are nearly full for about ten seconds, at 60,000 packets a second. Relays take under half of each machine. The rest is the tunnel, the kernel's own threads, other tenants and a sixth that is idle. | Fewer packets, or machines with real network cards. A device still greets 8 times, sends 15 datagrams and asks for 3 proofs, since answers that are seconds late look like a block. |
| 110 packets for a returning device | The lab counts 614 for a device in the whole run, where 5.0.0 took 840. Ten seconds on one machine were not retaken. | The same. About a third are bare acknowledgements, partly because the lab shapes links above TCP. |
| 3 ms of CPU for a message | Calm traffic alone costs 3.0 ms, and a text still takes 12 to 14 frames between relays. | The floor is 9. The rest are the second way, which the main number needs. |
| The slowest phone under 45 s | 65 s, at 2 kbit/s on a link that had just fallen | [A device must learn sooner that its link has slowed](a-thin-links-own-bytes.md). |
| A million | [The model](the-tide.md) recovers from a collapse only at 65,000 packets a second for three relays, and the machines that could be had carried 28,000. One relay to a machine needs 2,500 cores, and 2,048 could be had. | Larger machines, or a filter upstream. It was not run. |
| An alert or a roll call to 40,000 from 256 kbit/s | Not worked on | [Copies as leaves of one tree, and answers in bundles](shared-roll-calls.md) |

The kernels' counts of TCP segments in the first table include the tunnel's own, and overstate a device's packets by up to three times.
