# The manual's figures before 3.0.0

These stood in the manual until [3.0.0 was measured](targets.md#300). They are of 2.0.0, whose relays needed 528 µs for a
message. "This version" means a build between 2.1.0 and 3.0.0.

## Field links

`bench/links.sh` runs the lab on real packets, on 8 cores, with TCP's cubic. Figures are the worst
of three seeds. A fault's row is what it adds to the texts' p99, at the
worst seat, in ms.

| Round trip, rate | 60 ms, 8 Mbit/s | 50 ms, 64 kbit/s | 200 ms, 1 Mbit/s | 700 ms, 100 kbit/s | 2 s, 30 kbit/s |
| --- | ---: | ---: | ---: | ---: | ---: |
| no fault: p99 | 71 | 194 | 214 | 793 | 2,510 |
| paused | 60 | 55 | 67 | 58 | 96 |
| cut off | 61 | 44 | 65 | 61 | 0 |
| slow | 70 | 54 | 75 | 56 | 95 |
| withholding † | 111 | 62 | 150 | 85 | 62 |
| 5% of packets lost: p99 | 129 | 303 | 329 | 891 | 4,775 |
| lost in fades of 50 ms | 130 | 313 | 330 | 893 | 5,389 |
| busy fleet: p99 over the floor | 2.9 | 2.6 | 1.9 | 1.35 | 1.27 |

† The host stalled in four of nine runs. The floor is the round trip and a body's bytes;
[posts and our own bytes](three-ways.md) exceed it.

### When a link returns

Seconds from the end of a break that nobody announces until a text has arrived both ways, as the median (worst) of 16 phones.
One relay of each cell is cut off. These are single runs of this version, on real packets and a busy machine
(`bench/run.sh returning short-break cut`, and `long-break`). The floor is three round trips and a handshake's bytes.

| Round trip, rate | 60 ms, 8 Mbit/s | 300 ms, 700 kbit/s | 700 ms, 100 kbit/s | 2 s, 30 kbit/s |
| --- | ---: | ---: | ---: | ---: |
| the floor for a new connection | 0.2 | 0.9 | 2.3 | 6.5 |
| after 10 s | 0.5 (2.2) | 1.3 (2.0) | 2.7 (3.5) | 4.8 (8.2) |
| after 2 minutes | 0.4 (0.7) | 1.4 (2.1) | 3.1 (3.2) | 8.3 (10.4) |

With [200 texts each way](bursts-on-long-links.md) after 10 s, and no relay cut off, four phones took 0.7 (1.6), 3.1 (3.4), 12 (13) and 43 (58) s.
[Wakes of 1 to 5 s](knocking.md#short-wakes) carried a text each way in 66% of cases after 10 s, and in 57% after a minute.

Beside a silent relay or mirror, a device that has just started
[shows `saved` only after 12 to 40 s](saved-beside-the-silent.md), though the text arrives at once.

### A day's traffic

On LTE, with one HTTPS mirror, TCP/IP included (`bench/links.sh day blocked held`), measured at 2.0.0. By arithmetic, a mirror's name
now adds about 0.5 MB a day, and a blocked device spends up to five times as much. With this version an idle device
uses 2.5 MB a day at 3, 20 and 100 cells alike ([method](roll.md)).

| The device | MB a day | Radio wake-ups a minute |
| --- | ---: | ---: |
| is idle | 2.54 | 2.5 |
| sends and gets 75 texts | 2.78 | 2.6 |
| also watches a separate recovery address | 3.17 | 2.6 |
| is blocked from 60 relays and the mirror † | 15.5 | never rests |

A device that is kept from a roster which 60 relays have spends 0.8 MB in six minutes, and then 2.8 MB a day between
its tries.† With a third of the devices so kept, relays use 1.22 times the CPU.

### Rosters on thin links

Seconds until the last phone holds a burn, with 60 relays and a round trip of 2 s, on a busy machine (`bench/links.sh chain honest`).
At 2 kbit/s the buffers are 1.5, 8 and 30 s long.

| The only honest path | 2 kbit/s | 30 kbit/s |
| --- | ---: | ---: |
| Four neighbours, whose links have just slowed down (180 chains) † | 59 | |
| One relay; the others are silent † | 45 | 40 |
| One relay; the others are stale | 57 | 41 |
| One relay; the others give valid proofs of the old roster † | 56 | 44 |
| One relay; the others lie | **175** | **75**; 123 if the host is overloaded |

† Shortly before 31a62e6; the other rows are of that commit. [The journal](datagram-sweep.md) has the last row's arithmetic.
The threat model says [which link this version needs](../docs/threat-model.md#the-link-that-promise-3-needs).

## Attachments

A 150 kB photo, measured in the same way (`bench/links.sh photos team_photo posts`). Each cell has the seconds
until it is whole, up or down, and the copies that the link carried. Plain TCP's seconds are in brackets.

| Round trip, rate | 200 ms, 1 Mbit/s | 300 ms, 256 kbit/s | 700 ms, 100 kbit/s | 50 ms, 64 kbit/s | 2 s, 30 kbit/s |
| --- | ---: | ---: | ---: | ---: | ---: |
| no fault | 1.7 (1.4), 1.09 | 5.6 (5.0), 1.11 | 14.1 (13.2), 1.11 | 22 (20), 1.17 | 51 (47), 1.14 |
| 2% lost | 3.7 (1.6), 1.13 | 8.0 (5.5), 1.12 | 16.5 (13.6), 1.14 | 23 (21), 1.20 | 69 (52), 1.19 |
| beside another transfer | 14 (12), 1.14 | 41 (40), 1.25 | 69 (63), 1.23 | 75 (64), 1.33 | 149 (227), 1.17 |
| a break | 2.8, 1.25 | 7.1, 1.19 | 17.0, 1.20 | 23, 1.21 | 67, 1.23 |
| a paused relay | 2.4, 1.36 | 6.5, 1.23 | 16.2, 1.24 | 25, 1.24 | 57, 1.25 |
| a withholding relay | 2.4, 1.39 | 6.5, 1.28 | 16.5, 1.29 | 28, 1.28 | 57, 1.23 |

From 256 kbit/s it reaches 12 people in 5.7 s, and 1,000 in 33 s (`team-photo --devices 1001 --duration 80s`).
A text after it at 64 kbit/s takes 0.8 s, and up to 14 s beside another transfer.

## Overload

`bench/overload.sh` puts a cell's three relays on one core, with 400 devices on others. The cell's
best rate, with a p99 under 100 ms, is taken as 3,500 messages a second; four runs gave 1,400 to 4,200. Each figure is the median (worst) of three runs.

| The cell is | Messages a second in its worst 5 s | Quiet senders' p99 |
| --- | ---: | ---: |
| Offered 10,500 a second for 20 s | 5,560 (5,055) | 0.38 s (0.61) |
| Offered 28,000 a second for 10 s, with a burn, and then drains | 3,774 (3,003) | |
| Carrying 2,330 a second as 1,200 more devices connect | 1,853 (1,197) | 2.6 s (3.8) |

With two cores a relay and 16,000 a second, 6,000 devices that connect at once (`connect-storm`) bring the worst 5 s to 10,960 (10,620).
A quiet sender sends under half of an equal share. `bench/overload.sh surge 19200` offers a cell of two-core relays
[twice that rate](twice-the-best-rate.md) for 20 s. This version, at 5adb2343, moved 18,000 (16,700) a second, and quiet senders' p99 was 1.9 s (2.7).

## Relays alone

The ramp's devices need 30 cores for 40,000 messages a second, and keep their histories in memory. Those of `bench/load` do
little cryptography and never retry. Relays have two cores: `go test ./bench/load -run none -bench NAME -benchtime 1x -timeout 30m`.

| Name | Median (worst) of three runs |
| --- | --- |
| `Rate -step 3s`, this version at 72e20ebd | 24,000 (24,000) messages a second with a p99 under 100 ms |
| `Burn`, in `./internal/relay` with `-benchtime 4500000x`: a cell with 4.5 million acks, two runs on a very busy machine, before 971443d2 | Safe to burn again in 2.2 and 2.6 s, and all acks copied in 72 and 97 s |
| `Backlog`, one run | 4.5 million messages delivered in 314 s and 698 MiB, while live texts' p99 was 148 ms |

## Strangers and mirrors

Both were measured on loopback: strangers on a quiet 4-core machine, and mirrors on 32 busy cores.

Strangers flooded each relay of a cell at 1 Mbit/s, for 3 s with each of 100 forms: every type of frame, the dearest
forms, datagrams and WebSockets. The worst p99 of a text was 26 ms, against 6 to 12 ms with no flood (two runs).

40,000 devices that each polled over HTTPS every 25 s cost `driftwood-ops mirror` 0.78 of a core and 2 GiB. That is
the sum of three mirrors with a third each, in one run. All connecting within 25 s cost 2.2 cores. A poll is 70 bytes
above TCP, or 159 over plain HTTP.

```sh
go test ./bench -run none -bench Strangers -benchtime 1x
go test ./bench -run none -bench Mirror -benchtime 1x -watchers 13334
```

## One device

These are single runs on a busy machine. The last two rows are of this version.

| | Measured | By |
| --- | --- | --- |
| Memory of a busy `driftwood run` | 6,586 KiB of PSS | `go test -run '^$' -bench DaemonMemory -benchtime 1x ./bench` |
| Sending 8 MiB to 32 names | 8.2 MiB of disk, 51 of heap, 74 resident | `-bench LargeBody` |
| A delivered `send`, with 1,000 and 300,000 stored messages | 98 and 111 ms | `-bench FullFolder` |
| Taking 40,000 first letters, and as many acks | 20 s | `-bench WholeFleetAnswers` |
| At 64 kbit/s: taking 500 texts; learning of 2,000 deliveries | 25 s; 1.8 s | [real packets](backlogs-on-thin-links.md) |
