# The manual's figures for 3.0.0

These stood in the manual until [4.0.0 was measured](cost-of-the-fixes-since-3.0.0.md). They are of 3.0.0, shortly before its last fixes,
unless they name another version. The [method](../docs/performance.md#method) is the same.

## One cell

Three servers have two cores each. On loopback, 2,000 devices that keep no disk send 2,000 messages of 256
bytes a second (`bench/run.sh cell driftwood none`). `cell driftwood pause 0` pauses a server and measures the
next 10 s. `ramp driftwood none 32000` raises the rate in steps, until the p99 first passes 100 ms.

[NATS JetStream](../docs/nats.md) runs with TLS, and syncs every write. The baseline is Driftwood's first working
version. 2.1.0 and 3.0.0 took turns on one machine. † marks a figure from an earlier measurement.

| | NATS | Baseline | 2.1.0 | 3.0.0 |
| --- | ---: | ---: | ---: | ---: |
| Highest rate, messages a second | 2,000 (2,000) † | 3,000, one run † | 6,400 (4,800) | 12,700 (12,700) |
| Server CPU a message, µs | 2,084 (2,110) | 1,392 (1,392) † | 930 (1,176) | 421 (544) |
| Median wait, ms | 5.0 (6.7) † | 2.0 (2.0) | 1.8 (5.6) | 3.0 (3.5) |
| p99 wait, ms | 45 (57) | 11.2 (11.3) | 8.6 (57.8) | 7.7 (8.8) |
| p99 until saved, ms | 15 (36) † | 15.7 (15.8) | 15.6 (80.9) | 14.3 (15.6) |
| p99 wait after a pause, ms | 5,885 (6,075) † | 26.5 (47.7) † | 22.4 (54.3) | 23.1 (24.6) |
| Server memory a device, KiB | 499 | 107 (107) | 99 (102) | 110 (112) |
| Link bytes a message, with TLS | 926 | 1,483 (1,484) † | 1,459 (1,499) | 1,593 (1,597) |

Other tenants took much of the host's time in one run each of 2.1.0 and 3.0.0. At 16,000 messages a second,
3.0.0's p99 was 146 (412) ms, and at 19,200 it was 73 ms (23 s). A busy relay
[works in rounds 1 ms apart](rounds-and-wake-ups.md), which saves CPU and adds to the median wait.

## Field links

These are the p99 waits of texts in ms, with TCP's cubic (`bench/links.sh faults loss busy`). 2.1.0 and 3.0.0
took turns. A fault strikes one relay of every cell. Each of the three seats is tried, and the worst counts.

| Round trip, rate | 60 ms, 8 Mbit/s | 50 ms, 64 kbit/s | 200 ms, 1 Mbit/s | 700 ms, 100 kbit/s | 2 s, 30 kbit/s |
| --- | ---: | ---: | ---: | ---: | ---: |
| No fault | 65 (69) | **351 (368)** | 212 (213) | 798 (897) | 2,592 (2,642) |
| *The same in 2.1.0* | 66 (66) | 218 (220) | 213 (213) | 799 (800) | 2,574 (2,600) |
| A paused relay adds | 60 (60) | 0 (6) | 60 (60) | 0 (70) | 0 (110) |
| A relay that is cut off adds | 60 (62) | 14 (15) | 60 (60) | 40 (106) | 0 (10) |
| A slow relay adds | 60 (60) | 0 (15) | 60 (60) | 31 (113) | 10 (11) |
| A relay that withholds mail adds | 60 (61) | 0 (0) | 60 (60) | 59 (70) | 0 (18) |
| *The most that any added in 2.1.0* | 61 | 67 | 60 | 70 | 109 |
| 5% of packets are lost | 129 (184) | 273 (333) | 329 (329) | **1,048 (1,224)** | 4,485 (4,716) |
| *The same in 2.1.0* | 125 (183) | 284 (316) | 300 (329) | 891 (894) | 4,323 (4,628) |
| 5% are lost, in fades of 50 ms | 157 (185) | **453 (466)** | 273 (331) | **1,496 (1,577)** | 3,749 (4,221) |
| *The same in 2.1.0* | 183 (184) | 279 (281) | 327 (330) | 918 (936) | 4,353 (4,383) |
| A busy fleet, as a multiple of the floor | 2.3 (2.8) | 2.8 (3.3) | 1.8 (2.1) | 1.34 (1.37) | 1.23 (1.29) |
| *The same in 2.1.0* | 2.3 (2.8) | 2.6 (2.8) | 1.6 (2.0) | 1.33 (1.35) | 1.26 (1.28) |

**The bold figures are clearly worse than 2.1.0's,** and the cause is not known. At 64 kbit/s a fault seems to
add little only because the p99 without one is so high. With a fault it reached 475 ms, against 269 in 2.1.0.

The floor here is the round trip plus the time of the text's own bytes.
[Team posts and the protocol's bytes](three-ways.md#a-busy-fleet) add the rest.

### When a link returns

A link breaks and comes back, and nothing tells the device. One relay of each cell is cut off. The table gives
the seconds until a text has arrived both ways, for the median (worst) phone. Each of three runs had 16 phones
on each link, on a busy machine (`bench/run.sh returning short-break cut`, and `long-break`).

| Round trip, rate | 60 ms, 8 Mbit/s | 300 ms, 700 kbit/s | 700 ms, 100 kbit/s | 2 s, 30 kbit/s |
| --- | ---: | ---: | ---: | ---: |
| The floor for a new connection | 0.2 | 0.9 | 2.3 | 6.5 |
| After 10 s, which a connection may survive | 0.4 (1.4) | 1.1 (2.4) | 2.5 (4.0) | 5.4 (8.3) |
| After 2 minutes | 0.4 (1.1) | 1.2 (2.0) | 2.5 (3.2) | 7.3 (8.2) |
| 200 texts each way, with four phones and no relay cut off (`break-backlog`) | 0.8 (1.4) | 3.6 (7.1) | 12 (15) | 64 (69) |

After a minute offline, [a wake of 1 to 5 s](knocking.md#short-wakes) carried a text each way in 55%
of cases (`returning wakes cut`).

If a relay or a mirror is silent, a device that has just started
[shows `saved` only after 12 to 40 s](saved-beside-the-silent.md), though the text arrives at once.
That figure comes from the simulation.

### A day's traffic

The device is on LTE and watches one HTTPS mirror. Bytes include TCP/IP. They are scaled to a day from three to
seven minutes, on a busy machine (`bench/links.sh day blocked held`).

| The device | 2.1.0, MB a day | 3.0.0, MB a day | 3.0.0, radio wake-ups a minute |
| --- | ---: | ---: | ---: |
| is idle | 2.65 (2.68) | 2.52 (2.53) | 2.4 (2.4) |
| sends and gets 75 texts | 2.85 (2.91) | 2.79 (2.79) | 2.6 (2.6) |
| also watches a separate recovery address | 3.27 (3.27) | 3.17 (3.18) | 2.6 (2.6) |
| is blocked from 60 relays and the mirror | 116 (117) | 44 (44) | |

An idle device's traffic is [the same with 3, 20 and 100 cells](roll.md).

A device that is kept from a roster which 60 relays have spends 0.7 MB in the first six minutes. Between its
later tries it uses 2.9 MB a day. With a third of the devices in that state, relays use 1.24 times the CPU.

## Attachments

These are the seconds until a 150 kB photo is whole, and then how many times its size the link carried
(`bench/links.sh photos team_photo`). Each is the worst of three runs, up or down. 2.1.0 and 3.0.0 took turns.
A failing relay is one of three, so some photos never meet it.

| Round trip, rate | 200 ms, 1 Mbit/s | 300 ms, 256 kbit/s | 700 ms, 100 kbit/s | 50 ms, 64 kbit/s | 2 s, 30 kbit/s |
| --- | ---: | ---: | ---: | ---: | ---: |
| No fault | 1.7 s, 1.11 | 5.6 s, 1.12 | 14.3 s, 1.13 | 22 s, 1.18 | 52 s, 1.15 |
| *The same in 2.1.0* | 1.7 s, 1.10 | 5.6 s, 1.11 | 14.4 s, 1.15 | 22 s, 1.18 | 51 s, 1.14 |
| *The same over plain TCP* | 1.4 s | 5.0 s | 13.2 s | 20 s | 47 s |
| 2% of packets are lost | 3.8 s, 1.14 | 7.3 s, 1.17 | 17.8 s, 1.17 | 23 s, 1.24 | 75 s, 1.22 |
| *The same in 2.1.0* | 4.0 s, 1.13 | 7.6 s, 1.14 | 18.3 s, 1.20 | 23 s, 1.22 | 65 s, 1.18 |
| *The same over plain TCP* | 2.5 s | 5.2 s | 14.3 s | 23 s | 55 s |
| The link breaks and returns | **4.1 s**, 1.29 | **8.6 s**, 1.21 | **19.3 s**, 1.22 | **26 s**, 1.23 | 67 s, 1.25 |
| *The same in 2.1.0* | 2.8 s, 1.27 | 7.1 s, 1.20 | 17.0 s, 1.21 | 23 s, 1.21 | 67 s, 1.23 |
| A relay is paused | 2.4 s, 1.36 | 6.5 s, 1.24 | 17.2 s, 1.25 | 22 s, 1.19 | 54 s, 1.16 |
| A relay withholds mail | 2.4 s, 1.42 | 5.6 s, 1.12 | 16.4 s, 1.13 | 29 s, 1.30 | 56 s, 1.28 |

**After a break, a photo takes about 2 s longer than in 2.1.0.** The cause is not known.

From a link of 256 kbit/s, the photo reaches a team of 12 in 5.6 (5.7) s. On a clean link of 64 kbit/s, a text
that is sent just after a photo arrives within 0.6 s.

## Overload

`bench/overload.sh` puts a cell's three relays on one core, and 400 devices on seven others. That cell's highest
rate with a p99 under 100 ms is 4,200 (4,200) messages a second. The rates below are the messages delivered a
second in the worst 5 s. A quiet sender is one that sends at most four messages a second.

| The cell is | 2.1.0, rate | 3.0.0, rate | 2.1.0, quiet senders' p99 | 3.0.0, quiet senders' p99 |
| --- | ---: | ---: | ---: | ---: |
| offered 10,500 a second for 20 s | 2,355 (1,992) | 5,187 (4,221) | 21 (31) s | 0.54 (0.95) s |
| offered 28,000 a second for 10 s, with a burn | 1,487 (1,291) | 3,405 (3,289) | | |
| carrying 2,330 a second as 1,200 more devices connect | 1,328 (1,285) | 1,460 (1,456) | 2.0 (3.2) s | 1.9 (2.2) s |

`bench/overload.sh surge 19200` offers a cell of two-core relays
[38,400 messages a second](twice-the-best-rate.md) for 20 s. It delivered 19,300 (16,400) a second,
and quiet senders' p99 was 1.4 s.

## Relays alone

Real devices need more CPU than the relays that they load. Those of `bench/load` do little cryptography and
never retry. With them, a cell of two-core relays carries 24,000 (24,000) messages a second, with a p99 of
49 (58) ms. At 32,000 the p99 is 0.7 (1.0) s.

```sh
go test ./bench/load -run none -bench Rate -benchtime 1x -step 3s
```

## Mirrors

13,334 devices that each poll over HTTPS every 25 s cost `driftwood-ops mirror` 0.20 (0.25) of a core and
630 (696) MiB, on a busy machine. While they all connect, within 25 s, it needs 0.8 of a core. So three such
mirrors serve 40,000. A poll is 72 bytes above TCP, or 216 over plain HTTP.

```sh
go test ./bench -run none -bench Mirror -benchtime 1x -watchers 13334
```

## One device

Run each with `go test ./bench -run none -benchtime 1x -bench NAME`. All but `LargeBody` ran on a busy machine.

| Name | What it measures | Result |
| --- | --- | --- |
| `DaemonMemory` | Memory of a busy `driftwood run` | 6,640 (6,649) KiB of PSS |
| `LargeBody` | Sending 8 MiB to 32 names | 9.2 MiB of disk, 40 (49) of heap, 70 (76) resident |
| `FullFolder` | A delivered `send`, with 1,000 and with 300,000 stored messages | 67 and 88 ms, in one run |
| `WholeFleetAnswers` | Taking 40,000 first messages, and as many acknowledgements | 28 s, in one run |

## 40,000 devices on 60 relays

| Seconds until the last device holds a new roster | LTE | 3G | 2G | 30 kbit/s | 2 kbit/s |
| --- | ---: | ---: | ---: | ---: | ---: |
| `fleet-burn-storm`: one burn | 1.1 | 1.2 | 1.5 | 2.7 | 53 |
| The same: a cell is replaced as 10,000 devices return | 1.7 | 2.6 | 3.7 | 7.4 | 29 |
| `fleet-mixed-window`: the slowest of three rosters | 7.2 | 7.3 | 7.6 | 8.3 | **80** |
| `fleet-freeze`: a hostile relay is burned | 1.2 | 1.2 | 1.6 | 2.5 | **90** |

The burned cell was safe to burn again after 4.2 s, and the replaced one after 10.3 s. The 1,200 devices that could reach only the hostile relay all warned their
users within 43 s, and sent nothing after their roster's expiry.

No message was lost, doubled or reordered. **But promise 3 failed on links that had just slowed to 2 kbit/s**, which 400 devices had: once in `fleet-freeze`,
and for two devices in `fleet-mixed-window`. That is a [known issue](../README.md#known-issues).

## Commands


These are wall times of 3.0.0 on Linux, on a shared AMD EPYC virtual machine, so read them as rough. The programs are the real ones, with
relays on loopback. Real links add their round trips.

The first two tables give the worse of two runs of this command. In that run the machine was overloaded, and most steps took up to twice as long as in the other.
Inviting 40,000 people took 24 s in the better run. The column for 2.1.0 is one run, made at the same time as the worse one.

```sh
GOMAXPROCS=4 go test -run '^$' -bench '^BenchmarkCommands$' -benchtime 1x ./bench
```

### On a device

A small device has 10 messages, and writes to 10 people. A large one has 100,000 messages, writes to a list of 2,000 people in 40 teams, and calls the roll of 40,000.
Commands that send are timed until their mail is saved. With no device running, one that changes or posts to a team which someone else manages first reads the mailbox, which adds about a second.

| `driftwood` | Small | Large | Large, in 2.1.0 |
| --- | ---: | ---: | ---: |
| `status`, `inbox --after`, `outbox`, `doctor` | 0.15 s | 0.2 s | 0.3 s |
| `send`, with no device running | 0.7 s | 0.08 s | 0.8 s |
| `send --to-file` | 0.2 s | 1.2 s | 1.6 s |
| `inbox`, all of it | 0.06 s | 7.7 s | 8.1 s |
| `team set --all` | 0.7 s | 1.3 s | |
| `team add`, `team remove`, `send --team` | 0.15 s | 0.2 s | |
| `rollcall start` | 0.06 s | 22 s | |
| `rollcall close` | 0.07 s | 13 s | |
| `rollcall show`, `remind`, `delete` | 0.06 s | 1.7 s | |
| `contacts` | 0.05 s | 0.8 s | |
| `backup` | 0.8 s | 2.5 s | |
| `conversations`, `team list`, `rollcall list`, `secrecy`, `bridge`, `camp`, `roster export` | 0.06 s | 0.1 s | |

| Local API | Small | Large | Large, in 2.1.0 |
| --- | ---: | ---: | ---: |
| The status; sending, reading or deleting one message | 16 ms | 33 ms | 31 ms |
| Reading the whole inbox | 2 ms | 2.7 s | 3.0 s |
| Deleting the whole inbox | 12 ms | 11 s | 7.9 s |
| All contacts, a search among them, or all queued mail | 2 ms | 1.0 s | |
| 50 conversations, or 100 rows of a roll call | 12 ms | 43 ms | |
| `/v1/teams`, `gaps`, `bridges`, `camp`, `courier`, `location`, and a conversation's `unsent` | 2 ms | 6 ms | |

A row with several entries gives the slowest.

### At the desk

Commands that need the enroller's key spend one or two seconds on its passphrase.

| `driftwood-ops` | 10 people | 40,000 | 40,000, in 2.1.0 |
| --- | ---: | ---: | ---: |
| `invite`, with QR codes | 2.6 s | 90 s | 86 s |
| `enrol`, everybody | 2.1 s | 28 s | 34 s |
| `invitations` | 0.05 s | 1.0 s | 0.8 s |
| `devices`, `republish`, `adopt` | 2.9 s | 5.8 s | 6.6 s |
| `revoke` or `withdraw` of one name, `revocations` | 2.6 s | 2.0 s | 3.6 s |
| `leavers --revoke`, of a tenth | 1.8 s | 6.5 s | 7.7 s |
| `publish --wait`; `status` of 3 or 300 relays | 0.3 s | 0.3 s | 0.3 s |

### Conversations and the chat page

With 100,000 messages in 50 conversations, listing the conversations takes 13 ms, a page of one 1 ms, a search 1.1 s,
and deleting the longest 3.6 s. `send --to-file` saves one line for 40,000 new recipients in 17 s, with 131 MB of memory. That is
one run of `go test -run '^$' -bench 'Messenger|OneLine' -benchtime 1x ./bench`.

| On the chat page | 10 people | 40,000 people, 100,000 messages |
| --- | ---: | ---: |
| Loading it, opening a conversation, sending or receiving | 160 ms | 180 ms |
| A key press | 30 ms | 290 ms |
| Finding a person | 20 ms | 630 ms |
| Finding a text | 190 ms | 950 ms |

Each is the worst of three in headless Chromium, on a busy machine: `go test -run '^$' -bench Page -benchtime 3x ./internal/app/chat`.

### A million devices

| `driftwood-ops` | 40,000 in 4 cells | 1,000,000 in 100 |
| --- | ---: | ---: |
| `status` | 0.1 s | 1.2 s |
| `enrol`, `withdraw`, `revoke`, of one name | 1.3, 1.2, 1.4 s | 2.0, 3.3, 2.7 s |
| `revocations`, with 101; `publish` | 1.4; 0.4 s | 1.6; 3.2 s |
| `devices --count`, `evidence --count` | 2.2, 2.4 s | 15, 13 s |
| The console's first count; a page; a search | 1.6; 0.01; 0.04 s | 8.0; 0.2; 5.1 s |
| `devices`, `evidence`, with every name | 2.4, 2.7 s | 20, 38 s |
| `leavers --revoke`, `republish`, `adopt` with nothing to sign | 2.5, 2.9, 2.5 s | 36, 44, 38 s |
| Enrolling everybody, without reading requests or writing passes | 4.3 s | 305 s |

Each is the worst of one to three runs of `go test -run '^$' -bench SectorCommands -benchtime 1x -timeout 0 ./bench -names N`, on a busy machine.
All 300 relays shared eight cores, which is why the counts are slow: a cell by itself counts in 0.2 to 0.7 s. The ledger of a million names has about 800 MB.

### Sticks

| `driftwood pouches swap` | 200 pouches | 2,000 | 8,000 | 1 GiB |
| --- | ---: | ---: | ---: | ---: |
| In the camp | under 1 s | 1 s | 5 s | 21 s, and 44 MB of memory |
| In town, to two cells | 1 s | 13 s | | |

Each is one run of the real programs on a busy machine, with folders in memory. The pouches had 4 KiB or 1 MiB of random bytes, which relays turn down at once.
Pouches with letters add 10 s in town, in which their recipients can acknowledge. A courier waits 5 s more for its members, as in the last column, and a device that has just started looks for relays for 15 s.
A `send` to a nearby member takes 30 ms until it is delivered.

### Bridges

| `driftwood-ops bridges` | 10 people, 9 bridges | 40,000 people, 300 bridges |
| --- | ---: | ---: |
| `deal`; the same again | 1.4; 2.0 s | 45; 17 s |
| The list, with `--through` | 1.8 s | 18 s |
| `add`, `link`, `retire`, `shut` | 1.6, 1.4, 1.2, 1.2 s | 2.6, 3.0, 4.4, 3.5 s |
| `import` | 2.5 s | 6.4 s |
| `enrol --replace`, with the new phone's deal | 1.7 s | 3.8 s |

Each is the worst of three runs of `go test -run '^$' -bench Bridges -benchtime 1x ./bench`, on a very busy machine, with the phones off.

### Teams

| A team of 1,000: the sender's link, at 256 kbit/s and a round trip of 300 ms | up | down | saved for all |
| --- | ---: | ---: | ---: |
| Setting it up, with none of their cards | 535 kB | 673 kB | 39 s |
| Setting it again, without one member | 481 kB | 446 kB | 28 s |
| Removing one member | 548 kB | 204 kB | 20 s |
| A text of 100 bytes | 365 kB | 204 kB | 14 s |
| A text of 3,000 bytes | 515 kB | 473 kB | 29 s |
| The first text after a restart | 370 kB | 204 kB | 14 s |

These are the frames of 3.0.0, without TLS and TCP, until all is delivered: the worst of three seeds of
`go test -tags long -v -run WhatATeam ./internal/endpoint`. The list has 15 kB, and goes up once. A removal sends each member only the change.
