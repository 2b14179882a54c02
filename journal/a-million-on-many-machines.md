# A million devices on many machines

## The questions

[The model](collapse-model.md) has 18 relays and no delays, its relays spend a third of their time on waking, and its devices' processes leave out
over half of the visits' dials. So one machine cannot answer these:

1. With 150 real relays on machines of their own, does a start of 250,000 devices within 20 s stay calm, and so do a burst, a burn, and a site's loss and return?
   That is the model at half size, on about 290 cores.
2. Do 2,000 of the lab's devices fit on a core through all that? A run whose devices' machines are saturated says nothing of the relays.
3. If so, does the million itself pass, and how much memory does a relay then take?

The model's own targets were met first, at eea79241, in one run each with the filter upstream. A start at 22,000 packets stayed calm with no miss, the squeeze was over after 36 s, and 99% had a link
23 s after a blackout. A first run of the blackout gave 31 s, while other work took the relays' share of the processors. The model now gives them a weight that prevents that.

## The first run at half size was void

It ran at ea125293: 250,000 devices on 24 machines of eight cores, and 150 relays on 51 of three cores, in three sites 20, 30 and 40 ms apart. Other tenants took up to 63% of some machines' time.

The start, the burst and the burn went well: 97% had a link 25 s after the first start, the p99 wait after the burn was 0.47 s, and its roster reached the last device in 10.2 s. **Ten seconds into the
site's loss, the devices' machines were saturated, and they stayed so to the end.** The checker failed: 220 of 299,316 messages had not arrived when the run gave up, two minutes after the last was due. The relays' machines still had a tenth to a third idle.

Each device visits every silent relay, with four datagrams and a dial. A process that is late for that finds its rolls late too, and then visits all the others. In a profile of one machine:

| Part of its time | What |
| ---: | --- |
| 23% | The search's steps. Each looks at every relay, and each failed dial took one of its own. A third of that was reading the clock. |
| 20% | The collector, since each hanging dial holds three goroutines |
| 18% | The scheduler, and the runtime's timers |
| 16% | Datagrams, of which a third was looking up the relays' names |
| 8% | The roll's tags, mostly allocation in `hmac.New` |

Two faults of the lab also showed. Shadows ignored the cut, so they reached the lost site. And seven relays could not open their inner doors at first, whose ports lay among those that these machines give to outgoing connections.

| Change | Gain |
| --- | --- |
| The lab says beforehand which visits' first packets are lost (`live.Outlet`), so those take no goroutine. It also loses any beyond 4,000 under way in a process, which is more than the filter passes. | With the next two, a site's loss costs a device 15 ms, and not 40. Its memory fell from 1.5 to 0.67 MiB. |
| A timer's turn reads the clock once. | The clock was 10% of the time, and is now under 1%. |
| Among more than 64 relays, changes to the links share one step. | Steps after failed dials were 6% of the time. |
| A tag is computed on a buffer that is kept, in place of a cache of keyed HMACs. | 0.55 µs and no allocation, where it took 1.5 to 2.0 µs and five. A key that was in the cache took 0.35 µs. Relays gain as much, for each device in each roll. That wrote HMAC out, and [was taken back](hot-path-proofs.md#written-out-once-more-and-taken-back-again). |

The first three were measured in one pair of runs of 1,400 devices and 300 relays, on a busy machine. All but the first help a real phone too.

## Half size again

Both runs had 36 machines of devices, and passed the checker with all 299,316 messages.

| | Second run, at cc8afa08 | Third run, at 03de01f0 with the next change |
| --- | --- | --- |
| Cores of a relays' machine; `PACKETS` | 3; 30,000 | 4, of which a relay uses two; 10,000 |
| Longest wait for one link; for three | 6.1; 49 s | 7.0; 25 s |
| The burn: its last device; safe again | 16.7; **171 s** | 5.9; 2.9 s |
| The p99 wait after the burn; after the site's loss | 2.2; 0.86 s | 0.33; 0.25 s |
| The p99 wait after its return; the visits end after | **64 s; two minutes** | **20 s**; 20 s |
| A relay's memory | 350 MB | 297 MB |

**The second run's filter let through more than the machines could take.** We had sized it by echoed datagrams, but these machines were full at about 27,000 packets a second of real work. One that had lost
over half of its time to other tenants fell behind in the burst. Its relays were then late for the roll, every device visited them, and that kept them behind for three minutes. The same befell the returning site.
So a filter must be set from what the machine carries in a start, with room to spare.

The third run also had [later dials](back-from-a-blackout.md), and a volley's answers shared one step. It does not separate those from the filter and the fourth core. Its relays' machines were a quarter idle after
the site's return, but the devices' were saturated for 15 s and handed texts over late. So that one figure is void.

## The million

[Its counts and verdict](records/million.txt) are kept, and [the counts of the third run at half size](records/half-size.txt).

One run of 9fadbe31 with the shared step, on 1,937 cores. The 300 relays were on 102 machines of seven cores, and the devices on 152 of eight. `PACKETS` was 20,000.

**It did not pass, and it is void from 40 s on,** when a quarter and then all of the devices' machines were saturated. It did not collapse as [the last one](fleet-3.0.0.md#the-million-it-failed) did.
No device missed promise 3, and nothing was lost, repeated or reordered. One of the 1,199,166 messages, a text of 45 kB, had not been saved when the run gave up, 150 s after it was sent. The checker counts that as a failure. We did not
trace it: 170 messages were still owed 30 s earlier, and five 5 s earlier.

| Phase | Half | 90% | 99% | Last | Target | In 3.0.0 | Relays' machines | Devices' | Why the last were last |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | --- | --- | --- |
| A start: one link | 0.13 s | 1.3 s | 12 s | 43 s | 30 s | 109 never | 30, 30, 0, 15, 25 | 32, 27, 0, 19, 21 | One machine of devices (21%), and the three cells of one relays' machine (56%) |
| The same: three links | 0.60 s | 12 s | 176 s | 3% never | 60 s | 9% never | 27, 28, 0, 15, 30 | 29, 25, 0, 20, 26 | The six cells of two relays' machines that were full |
| A burn reaches a device | 2.0 s | 4.3 s | 11 s | 57 s | 10 s | 152 s | 28, 32, 3, 13, 24 | 49, 21, 0, 16, 14 | Three machines of devices (44%) |
| A text | 0.55 s | 19 s | 78 s | 195 s | p99 of 1 s | a median of 24 s | 23, 28, 3, 15, 31 | 42, 19, 0, 18, 21 | The three cells of one relays' machine (45%) |

Packet rates on this page are half of the kernel's count. We assume that it counts each packet twice, once inside the tunnel and once outside, and did not check that.

The machines' figures are [as in the other tables](where-the-time-goes.md#the-first-table). The links were unshaped, so their limit is a few round trips of 2 to 40 ms, and nearly all of each wait is queueing.
The burned cell was not called safe by the end. Before the burst, 96% of the texts arrived within 2 s.

| A relay's memory, MB | Median | Largest |
| --- | ---: | ---: |
| With a million keys | 302 | 315 |
| After the start and the burst | 445 | 510 |
| At the end | 601 | 772 |

**What ran out was the one thread of each machine's tunnel.** It was over 90% busy on 19 relays' machines in the start, and on 52 in the burst. Where other tenants took 30 to 65% of the time, it was full at about 28,000 packets a second, which is
less than a start or a burst needs. Those machines then sent 4,000 to 8,000 packets a second again, and stayed full to the end. The filter cannot help there, since that is admitted work. Their relays were late for the roll, and all devices visited them.

Two things in the product made it worse. Both are changed, and neither change has run on many machines.

| Found | Change | Gain |
| --- | --- | --- |
| A roll that lacks a relay is called again through each other path. With a few relays often absent, devices called 8.6 times a minute and not 2.3. Each call costs every relay a tag and 60 bytes, so that filled further machines. | Among more than 64 relays, a link that is not thin calls again for absentees once in ten minutes. | In the simulation, at most 21 calls in eight minutes where there were 30 |
| Each card that a first letter brought made the relay search every session's awaited names. That was 8% of its time, and 28% of its loop's. | The relay remembers a name's only asker. | Not measured. The search is left for names that several devices await. |

**Wrong guesses.** We took the half-size run's 66% of a tunnel to mean that twice the load would just fit, since a tunnel batches under load. We also took other tenants to come and go, and some stayed for the whole run.

**Cost.** 400 core-hours, where 220 were planned. Starting 256 machines took 88, and deriving the roll's keys 73.

## What stands in the way

| Gap | The measurement | What would close it |
| --- | --- | --- |
| A start and a burst need more packets than a slow machine has. | A machine of three relays takes 37,000 packets a second in a start, and 11,000 to 14,000 when idle. | One or two relays to a machine, which would need over 256 machines here. Or fewer packets: a start takes 26, where 12 would do. |
| A machine that is full stays full. | Its devices keep dialling and asking, and TCP repeats what the tunnel drops. | Devices that leave a standby alone for longer, when two relays serve them |
| A site's return saturates the lab's devices. | About 1.1 ms of CPU a second for each device, of which the search's steps are a third | A search that does not look at every relay in each step |
| A relay's memory in a storm | 772 MB, with up to 18,000 connections open | A flat table for the roll's keys saves about 25 MB, so most must come from the bounds on handshakes and visitors. |

## The model, afterwards

With both changes, the shared step and the later dials, the model still meets its targets in one run each. The start at 22,000 is calm, with all linked in 29 s (31 before). The squeeze is over after 38 s (36), and
99% have a link 18 s after a blackout (23). On the fleet's mix of links, a burn and a site's loss passed the checker.

## Half a million, with one relay to a machine

**The question.** A second million would cost more than the 257 core-hours that are left. Its cells failed where three relays shared one tunnel. Do cells of the same size, with 10,000 devices each,
pass when each relay has a machine to itself? And do the two changes above hold on many machines? Fifty such cells, which is 500,000 devices, are the most that the budget allows: about 1,100 cores for ten minutes.

**It passed the checker.** All 599,984 messages were saved, and arrived once and in order. [Its counts and verdict](records/half-a-million.txt) are kept. This is one run of 5a5de8f3 on 1,099 cores: 150 relays on
machines of three cores, and the devices on 80 of eight. `PACKETS` was 10,000. It cost 157 core-hours.

| Phase | Half | 90% | 99% | Last | Target | Relays' machines | Devices' | Why the last were last |
| --- | ---: | ---: | ---: | ---: | ---: | --- | --- | --- |
| A start: one link | 18 ms | 66 ms | 0.62 s | 5.2 s | 30 s | 26, 29, 0, 10, 35 | 24, 24, 0, 17, 36 | One machine of devices (74%) |
| The same: three links | 66 ms | 0.34 s | 22 s | **78 s** | 60 s | the same | the same | One cell (90%), of which one relay's machine lost three fifths of its time to other tenants |
| A burn reaches a device | 1.4 s | 2.2 s | 2.7 s | 5.0 s | 10 s | 15, 25, 3, 9, 49 | 17, 19, 0, 14, 50 | That cell again (34%) |
| The burned cell is safe again | | | | 4.2 s | | | | |
| A text | 30 ms | 0.12 s | **2.2 s** | 19 s | p99 of 1 s | 9, 21, 2, 9, 58 | 15, 13, 0, 12, 60 | The 10 s after the site's return (76%) |

A text that crosses between sites needs 12 to 22 ms on the wire, so the median is about twice that. A relay's memory peaked at 391 MB in the median, and at 475 MB at most.

| Texts that were due | The worst p99 of any 5 s |
| --- | ---: |
| Before the burst | 0.10 s |
| In the burst of 25,000 a second | 0.12 s |
| In the 25 s after the burn | **1.2 s** |
| While the site was lost | 0.56 s |
| In the 15 s after its return | **8.0 s** |
| In the next 5 s | 0.99 s |

**The figure for the return is void, as it was at half size.** The devices' machines were 5% idle in the median then, and the lab handed a hundredth of the texts over more than 3 s late. The relays' machines were 43% idle.
A device learns of the lost relays from its next roll, so most of the 25 million visits came just as the site returned. Real phones would bring their own processors, but this run cannot show what they would wait.

The overload of the million did not come back. Devices called the roll 2.0 to 2.6 times a minute, and 4.3 at the return, where the million's had called 8.6 times. The slow machine fell behind in the start
and again at the return. It caught up after the start, and had not yet answered the lab 30 s after the return. No other relay followed it down. The run does not separate the two changes from the lighter machines.

**What it leaves open.** A million has the same load on each cell, but twice the roll's keys and tags on each relay, and twice the relays to visit. The million's relays held 302 MB before any device had started, so
they would probably pass 500 MB. With one relay to a machine it would take about 2,500 cores, which is more than we can borrow at once.
