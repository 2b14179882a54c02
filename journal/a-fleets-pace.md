# What a relay costs at a fleet's pace

## The problem

A message cost sixty relays 8.3 ms of CPU, and one saturated cell 0.14. Each of the sixty gets about 1,200 packets a second, which is the worst rate
for the [poller](rounds-and-wake-ups.md): too many to park for, and too few to share a round of 1 ms. When a blackout ended, packets filled the machines.

**The model.** `fleet-burn-storm` with 4,000 devices in two cells gives each relay its full-size load, on four cores. It cost 6 to 7 ms a message in calm. Each seat of a cell ran in a
namespace of its own, so that one run had two or three builds side by side. Seats with one build agreed to 2%, on a machine whose load moved all figures by a fifth. CPU and wake-ups are from the kernel's `schedstat`.
The model lacks the roll among sixty, and its six relays share more packets than sixty would.

`perf record -p` nearly doubled the scheduler's share, since it sets a timer at each switch. Sampling whole cores does not, but it misses most of the runtime's monitor.

## The limit

| In 5.0.0, at 37 messages a second for each relay | ms a second | Needed |
| --- | ---: | --- |
| Handling frames | 35 | Yes, while there are so many. Nearly all of it is cache misses. |
| Writing 1,190 packets, and the kernel's delivery of them | 41 | The 950 with data |
| Reading and decoding | 21 | Yes |
| Commits, each with two syncs | 31 | As many as receipts can wait for |
| The collector | 7 | |
| Waking up: the scheduler, the monitor and the poller's own | about 90 | One round for each wait that users can spare |

**A wake-up cost 25 µs,** which is as much as a packet, and there were 2,600 a second. So the limit with these frames is about 100 ms a second, and the rest is set by how long work may gather.

## Patience

| Rounds; commits, in ms apart | ms a second | Wake-ups a second, and the monitor's |
| --- | ---: | ---: |
| 1; 8 | 233 | 1,781; 1,274 |
| 4; 8 | 179 | 1,384; 173 |
| 4; 24 | 149 | 905; 151 |

Rounds of 4 ms add about 3 ms to a text. That is lost in a mobile link, and would double the wait on a local network. So the gap is a fifteenth of the round trip of the nearest eighth of a relay's
devices, from 1 to 4 ms. A quiet relay still answers at once. A pause between slices of long work still lasts 1 ms, or a refill would take four times as long.

Commits are **16 ms** apart in the end, which costs 5% more than 24. An entry relay shares its receipts only if they are back before the text's copy comes. Once 32 answers wait, the gap is 8 ms as before.

| How a relay knows the distance | |
| --- | --- |
| The kernel's round trip | A proxy hides it, and so does the lab's shaping above TCP. |
| The load: a round waits for so many frames | One cell's benchmark and a fleet's return have the same load, and want opposite things. |
| The last 128 handshakes | Built first. On a crowded machine, 2,000 devices on loopback that started together seemed 100 to 600 ms away, for good. |
| The retry timeout in `Prefer` | The load generator claims 100 ms on loopback. |
| **For each link the lesser of those two** | Chosen. A liar counts once, and can only bring back the cost of 5.0.0. |

## Packets

A capture showed bare acknowledgements a few milliseconds ahead of answers. Linux waits for an answer only if the last packet had one, and heartbeats, acks and preferences have none.

| Change | By itself |
| --- | --- |
| A socket asks for that wait again (`TCP_QUICKACK`), before a write and 250 ms after an unanswered read. | Bare acknowledgements to devices fell from 5,107 to 3,113 in 14 s of calm, and those to relays from 2,920 to 2,369. |
| A listener asks for it too, and the greeting waits for the answer to `Hello`. | With the first, a relay sent 837 packets a second to connecting devices, against 938. |
| A relay that writes to ten others within 4 ms holds a busy link's frames for up to 30 ms. | `BenchmarkFleet` with four cells, with the threshold forced down to four: 16.5 packets a message against 20.1, and a p99 of 67 ms against 43. |

The listener's option at first did nothing. Go listens with Multipath TCP unless it is told not to, and such a socket refuses the option.

Holding writes had been tried before, for every busy link, and was poor. It pays only where there are many peers and the machine is short of packets, so a usual peak never sets it off. `Echo` is never held,
since its wait would pass for an overload. Devices' links are then held too. In a captured return, 30% of the packets with data for devices followed another within 30 ms, which bounds that gain. It was not timed.

On emulated links that carry real packets (`tail.py --link 60/8000/0.02 --burst 4`, four runs each), the first two changes took devices' packets from 30,200 to 27,300. A paused relay added 62 ms against 55, on a machine too busy to tell those apart.

**Two counts that mislead.** Where links are shaped above TCP, a device's kernel has each packet half a round trip before the device does, and so acknowledges nearly all of them alone. And on machines whose traffic passes through a tunnel,
the kernel counted 682 segments for a device where its sockets counted 215. On one machine those two counts agree.

## Keys

At full size 4% of a relay went on deriving, for a receipt or a proof, a device's key that the roll had derived already. An owner now borrows it.

## The collector and stacks

| Change | By itself |
| --- | --- |
| The heap may grow by 16 s of allocation, and not 4. | 2.5% less CPU in calm, for 12 MB. In a return the collector fell from 8% to 3%. |
| But only while mail passes | Without that condition an idle relay took 158 KiB a device after a quick start, against 125. |
| A timer's goroutine takes a large stack at once. | With the next, copying stacks fell from 5.4% to 3.7% of devices' CPU in a return. |
| A handshake's does too. | 2% of a relay in a return, for 4 to 7 KiB a device. Taken out again. |

## The result

In the model a relay in calm went from 220 ms a second to 137 with patience alone, side by side. With all changes it took 93 on a quieter machine. At full size a message took 4.7 ms, before the collector's change and with
fewer frames for a text. **The target of 3 is missed.** Calm is at 3.0. The rest is the return of 10,000 devices, the photos, and the seconds in which nothing is sent: idle, the fleet takes 1.5 cores.

The profile is then flat. Handling frames has 21%, commits 13%, writes 12%, the collector 11%, reads 6%, handshakes 5% and the roll's keys and tags 5%.

## Tried and removed

**A longer gathering for the roll** (d34ff36c, removed in 1b941131). While answers were quick, a network of eight cells or more gathered for 1.2 s and not 0.75, which saves two fifths of the roll's packets, or about 3% of a relay.
But devices that returned to a late roll then swept more, and `TestAReturnCallsTheRollOnceAndSweepsNothing` failed.

## Not built

- **One sync for a commit.** The second, of the note that says where the log ends, is 8% of a relay. Two copies of each record and an unsynced note would do for single faults. But after a power cut the copies, which lie side by side,
  could be lost together, and the relay would not know that it had lost saved mail.
- **One call of the roll for each cell,** which its first relay passes on. That would save two thirds of the roll's packets, and needs a new frame.
- **The last packet of TCP's handshake could carry the hello.** No browser does that, so it would mark the link.
- **Chunks could share a text's packet.** At 2 kbit/s the text would then wait 5 s for them.
- **A slow monitor,** by timer slack. A process cannot set that for one of the runtime's threads alone.
