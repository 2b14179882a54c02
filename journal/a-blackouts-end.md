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
