# Where the time goes

## The question for many machines

Where do 40,000 devices wait at peak and through a burn, and how far is that from what their links allow? One machine cannot
say. The full fleet takes all of its 32 cores, so every wait there is partly a wait for the lab's own devices, and sixty
relays share one disk. The smallest network that separates them has about 180 cores.

## The first table

`fleet-burn-storm` at full size, at 7b7c8b99: 40,000 devices, 60 relays, 154,277 messages. It passed the checker.

| Phase | Half | 90% | 99% | Last | Limit: half; last | Relays' machines until 90% | Devices' machines | Why the last were last |
| --- | ---: | ---: | ---: | ---: | ---: | --- | --- | --- |
| 30,000 start within 20 s: one link | 0.63 s | 6.5 s | 6.6 s | 8.8 s | 0.61; 6.2 s | 9, 16, 0, 27, 47 | 18, 14, 0, 18, 49 | A slower machine had 93% of the worst hundredth. |
| The same: three links | 0.98 s | 10.4 s | 10.7 s | 17.8 s | 0.62; 6.6 s | the same | the same | Waiting: the standbys' handshakes begin after the first. |
| A burn reaches every device | 0.55 s | 1.5 s | 2.0 s | 22 s | 0.10; 1.9 s | 15, 31, 5, 15, 34 | 28, 21, 0, 12, 39 | Links of 2 kbit/s are 1% of all, and 45% of the worst. |
| The burned cell is safe again | | | | 2.6 s | about 0.2 s | | | |
| A cell is replaced: the roster reaches every device | 0.85 s | 2.1 s | 3.5 s | 28 s | 0.10; 1.9 s | 33, 40, 2, 11, 13 | 52, 27, 0, 14, 7 | One saturated machine of devices (45%), and 2 kbit/s (29%). |
| 10,000 return at that moment: their waiting mail has moved | 5.3 s | 12.9 s | 31 s | 57 s | 0.61; 76 s | 25, 37, 3, 12, 22 | 37, 22, 0, 16, 26 | 2 kbit/s (67%), and that machine (23%). |
| The replaced cell is safe again | | | | 16 s | about 0.5 s | | | Its new relays compare mail while their devices all connect. |
| A text between people who are online | 0.44 s | 3.1 s | 9.8 s | 63 s | 0.39; 9.6 s | 14, 28, 5, 14, 39 | 21, 14, 0, 14, 51 | The 10 s after the return (58%), and 2 kbit/s (51%). |

A machine's five figures are percentages of its cores' time: programs, kernel, waiting for the disk, stolen by the host's other
tenants, and idle. The kernel's part is nearly all sending and receiving. A relay's machine, with three relays, moved 24,000
packets and 40 Mbit a second on average, and 47,000 and 74 at the peak. Its disk was busy 39% of the time. An idle machine was
waiting for the devices' links: the median text took 56 ms more than its own limit.

**The limit** is what each device's link alone needs, with relays and processors taking no time. A connection is three round
trips and 700 bytes. A roster is half a round trip and 160 bytes. A return is a connection and the bodies that wait. A text is half a round trip
at each end and its packets, with one more round trip for a first contact. The limit of a return's last device is over its time because the
lab restores every link at 70 s. A safe cell's limit is arithmetic: five round trips between sites, and its waiting mail at a gigabit.

**Method.** One run, read with `driftwood-lab phases`. There were 21 virtual machines of four AMD EPYC cores for relays, in three sites 20, 30 and
40 ms apart, and 24 for devices. Their packets pass through a tunnel in user space, which the table counts with the programs
and the kernel. Devices kept their stores in memory, links were shaped above TCP, and there was no mirror. Other tenants took an eighth to a quarter of the time.

## What it says

- **The typical text is within 1.1 to 1.4 times its limit** on every link but the thinnest. So is a first link. A faster relay cannot help those.
- **The tail on quick links is the 15 s after 10,000 devices return.** On LTE the p99 goes from 0.3 s to 9 s and back. Both kinds of
  machine were then nearly full, so the cure is less work for each returning device. Real devices bring their own processors, so this run overstates that wait.
- **Most of a returning device's own wait is before it connects:** 2.1 s at the median. These devices had heard no relay since they started, and nothing
  tells a phone that its link is back, so they were dialling every few seconds. On an idle machine such a device on LTE needs 4.3 s for its mail, and one that lost a working link 40 s before needs 0.5 s.
- **At 2 kbit/s the tail is the link's own queue.** The median text there takes 2.3 times its limit, and a roster up to 15 times.
- **A relay spent 9 ms of CPU on a message,** where a cell's benchmark spends 0.5 ms. At the fleet's pace nothing shares a packet, a wake-up or a sync, and keep-alives,
  photos and the return are all in that figure.

## The mixed-version window

`fleet-mixed-window` ran on the same machines. All 447,634 messages arrived once and in order. **It failed P3 once:** a phone
at 2 kbit/s took 70 s to learn of the burn, which is a known issue.

The p99 wait was 126 s after a cell was added, and 92 s after one was retired. Among texts on LTE and 3G that were due in the 5 s after the cell was added:

| | Texts | Half | 90% | 99% |
| --- | ---: | ---: | ---: | ---: |
| The lab keeps the recipient from the roster that moves her mailbox | 67 | 132 s | about 137 s | 145 s |
| Her mailbox moves, and neither end is kept from the roster | 108 | 1.8 s | 7.5 s | 19 s |
| Neither end moves or is kept from it | 3,145 | 1.0 s | 3.8 s | 9.7 s |
| The same, 5 to 10 s before the roster | 2,898 | 0.6 s | 2.3 s | 15 s |

So every wait of minutes is [the hold itself](mixed-window.md). The seconds were there before the move: 13,000 held devices
search all 60 relays, and the devices' machines were down to 4% idle. This run cannot show what a move alone costs.

## A move alone

The same workload ran on one machine without the hold: 4,000 devices in three cells, so a quarter to a third of all mailboxes moved each time. Among texts
on LTE and 3G whose recipient moved, the p99 of the first 5 s was **1.5 s** after a cell was added, and **0.6 s** after one was retired. Before and after, it was 0.44 s.
That is one run, on a machine that had other work. A move needs no change.

The run missed P3 once. A phone at 2 kbit/s had begun to fetch a photo of 130 kB, 15 s after its link had fallen from 30 kbit/s, and got no roster in the next 70 s.

## The second question for many machines

Did the doors, the keep-alive of one question, the budget on a slowed link and the young letters move these figures, and does the mixed-version window now keep P3 at full size?
The same machines and workloads can answer both.

## The second table

The same workload and seed at bcd48434, on other virtual machines of the same sizes. It passed the checker. The limits are those of the first table.

| Phase | Half | 90% | 99% | Last | Half and last before | Relays' machines until 90% | Devices' machines | Why the last were last |
| --- | ---: | ---: | ---: | ---: | ---: | --- | --- | --- |
| A start: one link | 0.63 s | 6.5 s | 6.5 s | 6.8 s | 0.63; 8.8 s | 10, 18, 0, 20, 52 | 16, 15, 0, 9, 59 | Their round trip of 2 s |
| The same: three links | 1.05 s | 10.4 s | 10.6 s | 14.8 s | 0.98; 17.8 s | the same | the same | The same, waited for twice |
| A burn reaches every device | 0.65 s | 1.6 s | 2.2 s | 29 s | 0.55; 22 s | 16, 31, 6, 18, 28 | 28, 20, 0, 13, 39 | 2 kbit/s (49%), and one cell (33%) |
| The burned cell is safe again | | | | 2.9 s | 2.6 s | | | |
| A cell is replaced: the roster | 1.3 s | 2.6 s | 3.9 s | 20 s | 0.85; 28 s | 33, 40, 2, 15, 10 | 54, 27, 0, 12, 7 | One machine of devices (53%), and 2 kbit/s (22%) |
| 10,000 return: their mail has moved | 6.7 s | 14.2 s | 30 s | 42 s | 5.3; 57 s | 28, 37, 3, 15, 17 | 39, 24, 0, 12, 25 | 2 kbit/s (49%), and the replaced cell (18%) |
| The replaced cell is safe again | | | | 22 s | 16 s | | | Its relays' machines were the fullest, at 4% idle. |
| A text | 0.47 s | 3.2 s | 10.3 s | 67 s | 0.44; 63 s | 16, 29, 5, 17, 33 | 23, 16, 0, 13, 48 | The 10 s after the return (59%), and 2 kbit/s (46%) |

**The burn storm is no faster.** Several medians are slower by a fifth to a half, and a relay's CPU for a message rose from 9.0 to 9.8 ms. These are single runs, and other tenants took 17% of the relays' time
where they had taken 14%, so they cannot separate a small loss from noise. The changes were aimed at overloads, outages, refills and lists, and this workload has little of those.

**The mixed-version window now passes at full size.** All 447,634 messages arrived, and the slowest phone at 2 kbit/s had a roster after 42 s, where it had been 70 s. But a relay's CPU for a message
rose from 11.3 to 13.9 ms, and the p99 wait at 2 kbit/s from 108 to 144 s. [The first is traced below](#a-relay-at-a-fleets-pace).

## The third question for many machines

Do the 40,000 still pass all three failures on the code of 5.0.0, with its early letters, its ration on the roll and its changes to a relay's chores? `fleet-freeze` has not run at full size since 4.0.0.

## The third table

**All three passed the checker,** in one run each of b7f65069, on machines of the same sizes. [Their verdicts](records/fleet-5.0.0.txt) are kept. The three cost 50 core-hours. This is `fleet-burn-storm`, with the limits of the first table.

| Phase | Half | 90% | 99% | Last | Half and last in the second table | Relays' machines until 90% | Devices' machines | Why the last were last |
| --- | ---: | ---: | ---: | ---: | ---: | --- | --- | --- |
| A start: one link | 0.62 s | 6.4 s | 6.5 s | 6.6 s | 0.63; 6.8 s | 11, 18, 0, 0, 70 | 13, 16, 0, 0, 70 | Their round trip of 2 s |
| The same: three links | 1.04 s | 8.8 s | 8.9 s | 8.9 s | 1.05; 14.8 s | the same | the same | The same |
| A burn reaches every device | 0.54 s | 1.5 s | 2.3 s | 23 s | 0.65; 29 s | 17, 37, 4, 1, 41 | 25, 31, 0, 0, 43 | 2 kbit/s (56%) |
| The burned cell is safe again | | | | 1.8 s | 2.9 s | | | |
| A cell is replaced: the roster | 0.95 s | 2.1 s | 3.3 s | 16 s | 1.3; 20 s | 35, 43, 1, 11, 9 | 48, 32, 0, 13, 7 | One cell (27%), and 2 kbit/s (26%) |
| 10,000 return: their mail has moved | 5.1 s | 13.9 s | 28 s | 48 s | 6.7; 42 s | 26, 41, 3, 6, 24 | 33, 29, 0, 4, 33 | 2 kbit/s (75%) |
| The replaced cell is safe again | | | | 15 s | 22 s | | | Both kinds of machine were nearly full. |
| A text | 0.43 s | 2.8 s | 8.7 s | 60 s | 0.47; 67 s | 15, 31, 4, 2, 48 | 18, 17, 0, 1, 63 | The 10 s after the return (63%), and 2 kbit/s (46%) |

Most figures are a tenth to a third better, and a relay's CPU for a message fell from 9.8 to 8.3 ms. **That is no proof of a gain:** other tenants took 2% of the relays' time here, and 17% in the second table.
The gaps of [the last section](#what-stands-in-the-way) stand.

`fleet-mixed-window` brought all 447,000 messages, and its slowest roster took 33 s. `fleet-freeze` ran whole, with the devices' stores on disk and 600 of them killed and restarted. Its frozen devices refused 11,642 sends after their roster
had expired, and the other 360,898 arrived. **One phone at 2 kbit/s had the burn after 59.2 s,** so that link has no margin. It was the second roster within 10 s. We did not trace it further.

## A relay at a fleet's pace

This is `fleet-burn-storm` with 6,000 devices and 60 relays, on one very busy machine, with `--counts` and `--cpu-profile`. It had 23,499 messages, and relays spent 13.7 ms on each.

| Frames that relays received, for each message | | A relay's CPU, in 8 s before the burn | |
| --- | ---: | --- | ---: |
| The roll's calls and answers | 42 | Handling frames | 16% |
| Stamps, which mostly share the calls' packets | 17 | The scheduler | 14% |
| Requests passed to owners, and their answers | 30 | Writing to sockets | 14% |
| Acks | 6 | Commits | 12% |
| Hello and Prefer | 9 | Reading and decoding | 10% |
| Wants of cards | 3.5 | The runtime's monitor | 9% |
| Uploads and look-ups | 3.7 | Background jobs; the collector | 6%; 5% |

**Most of it is not the messages'.** Ten seconds with 3,200 messages took 25 to 30 s of CPU, and ten before the first message 17. Each relay calls every other every 0.75 s, so that cost goes by the square of the relays. Nearly half
of all TCP segments are bare acknowledgements. So CPU a message is largely a measure of how long a run lasted.

**The rise of 10 to 23%** was sought by running both commits side by side, twice. With 24 relays it was 10%, and that run took 93 s against 80 to settle. With 18 it was 2%, and both took 70 s. The profiles
show two new costs, of about 0.5% each: a read of the store for each greeting, and a search of all sessions for each card that a relay learns. The later commit also opened 60 to 70% more connections,
which was not traced, nor was the longer run.

| Change | By itself |
| --- | --- |
| A count for each awaited name replaces that search. | It was 0.6% with 750 sessions a relay, and grows with them. |
| A want of a name that its owners have just denied waits for a packet that goes anyway. Nearly all wants are for a correspondent's second device. | Up to nine packets for each such name; not timed |
| A call about 64 known devices or fewer is answered on the loop, and wakes no other thread. | 36 idle relays with 2,500 devices took 23.7 s of CPU in 80 s, against 26.9, in one pair of runs side by side. |

**Not tried.** Calls at the same instant on all relays would share their wake-ups, but only as far as their clocks agree, so one machine would flatter it. Fewer calls need a longer wait, which devices of
4.0.0 do not allow. The monitor polls throughout each sync that finds it asleep, which only asynchronous writes would end.

## Why a replaced cell was slow to be safe

A relay did one chore at a time, for all links together. On a busy relay a chore that leaves the loop takes 30 to 90 ms, mostly in waiting for a core and then for the loop. In a traced run with 2,000 devices a cell,
a new relay's line was busy for nearly all of the 15 s in which it caught up: 5.2 s for 169 pages of answers, 4.3 s for 138 frames of cards, and 1.0 s for the mail itself. Each step of a cellmate's round waited 0.2 to 1 s in that line.

Now each link has one chore under way, cellmates have a line of their own, and three other relays' chores may run together. The rest after a page of answers that brings nothing was 100 ms however short the page was,
and a cell compares 64 such pages, eight at a time. It now follows the page's length.

| Seconds until safe, in the simulation with 160 devices | Before | Now |
| --- | ---: | ---: |
| A burn or a replaced cell, on idle relays | 0.8 | 0.5 |
| A burn, if the new relay waits about 50 ms for a core each way | 6.8 | 2.5 |
| A replaced cell, likewise | 5.7 | 3.1 |

**On real processes the gain is not shown.** Two pairs ran side by side on an overloaded machine: 6.5 s before against 10.4 after, and 18 against 18. The second had stalls of several seconds. The new relays must still
derive a key for each of the network's devices, shake hands with their own and check 6,000 cards, and no order of chores saves that CPU.

## What stands in the way

| Gap | The measurement | What would close it |
| --- | --- | --- |
| A return takes 4.9 s on LTE, where the link needs 0.18 s. | Half of the devices need 2.8 s to connect. Relays' machines are then 10 to 17% idle, and over half of their work is in the kernel, at 39,000 packets a second. | Fewer packets for a returning device, and a host that tells it when its link is back |
| A burn takes 0.47 s on LTE, where the link needs 0.03 s. | All 30,000 devices are served within that second, on machines that are a third idle. Relays' disks are busy half of the time. | Not traced further, since promise 3 allows 60 s |
| A text at 2 kbit/s takes 2.8 times its limit, and the slowest hundredth 49 s. | The tail is on that link whatever the machines do. | Fewer bytes: a text costs 2,400 on its two links, for a body of 60. |
| A replaced cell takes 16 to 22 s to be safe. | Its new relays wait for each other while their 2,000 devices connect. | [Traced, and shortened](#why-a-replaced-cell-was-slow-to-be-safe) |

## The fourth question for many machines

Where does the time go when 40,000 devices return at once with long texts, on 5.0.0 and after each big change? One machine cannot saturate a relay's kernel without also starving the
devices, and twenty small cells never ration bulk. [The answer has its own page](a-blackouts-end.md).

## The fifth question for many machines

Which of three designs ends an overload with no filter? The model needs cores that nothing else uses, and twelve runs side by side.
