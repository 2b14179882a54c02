# Measured figures beside their targets

[The manual](../docs/performance.md) keeps the current figures. Here they stand beside their targets and commits.
From [Method](#method) on, this page is about 1.0.0 and [2.0.0](figures-2.0.0.md).

## 3.0.0

| | Measured, median (worst) | Target | |
| --- | --- | --- | --- |
| Highest rate with real devices | 12,700 (12,700) | 32,000 | **missed** |
| The same, by `bench/load` | 24,000 (24,000) | 48,000 | **missed** |
| CPU a message, µs | 421 (544) | 400 | **missed** |
| CPU for an idle device, µs a second | not measured for the release | 10 | |
| Offered twice 19,200 a second: the share of that rate moved | 100% (85%) | 90% | met, but not in the worst run |
| The same: quiet senders' p99 | 1.4 s | 1 s | **missed** |
| A link returns untold after 10 s, on the four links | 0.4 (1.4), 1.1 (2.4), 2.5 (4.0), 5.4 (8.3) s | 1.5, 2.5, 4.5, 10.4 | met |
| The same after 2 minutes | 0.4 (1.1), 1.2 (2.0), 2.5 (3.2), 7.3 (8.2) s | 2.5, 3.5, 5.5, 11.4 | met |
| 200 texts wait, on the three slower links | 3.6 (7.1), 12 (15), 64 (69) s | [1.5 times their bytes' time, plus the floor](bursts-on-long-links.md) | not worked out again; slower than before |
| Wakes that carry a text each way, after a minute | 70, 72 and 71 of 128: 55% | 60% | **missed**; [66% after 10 s](knocking.md#short-wakes) |
| `saved` beside a dead relay or mirror | [12 to 40 s](saved-beside-the-silent.md), simulated | 2 floors and 2 s | **missed** |
| What a failing relay adds to the p99 | up to 113 ms at 700 ms; a p99 of 475 ms at 64 kbit/s | as in 2.1.0: 70; 269 | **missed** on those two links |

### Commits

2.1.0 is b97365ab, and the baseline is 7a9ece8. Seeds were 1 to 3, and 31 to 33 beside the baseline.

| Figures | Commit | Machine |
| --- | --- | --- |
| One cell | 03fa678f | idle, in turn with 2.1.0 |
| Field links, attachments | 602292af | idle, in turn with 2.1.0; up to 13 runs side by side |
| Overload on one core | 7c0b253e | idle, in turn with 2.1.0; three runs side by side |
| `Rate`, `LargeBody` | 7c0b253e | idle |
| A day's traffic, returning links | about 0bbe9111 | busy |
| Chains, mirrors, `DaemonMemory` | c34ca1a7 to 7c0b253e | busy; 2.1.0's chains and days ran later, not in turn |
| One honest relay, `FullFolder`, `WholeFleetAnswers` | 4fa49d20 | busy, and at times overloaded |

All came before f7aa2e2f, which holds back repeats of mail. It may cost a burst one more round trip beside a failing relay.

We ran `cell driftwood none` again at 7c0b253e, in turn with the baseline, whose lab played the same workload. It gave
433 (444) µs, a p99 of 7.6 (8.4) ms, 1,601 (1,620) bytes and 111 (115) KiB, so the table of 03fa678f stands. The manual's
figures marked † are from the later sections of this page, and from [the baseline's](baseline.md).

### What got worse

None of these was traced.

| | Before | 3.0.0 |
| --- | --- | --- |
| p99 with no fault at 64 kbit/s, ms | 202, 218, 220 in 2.1.0 | 351, 336, 368 |
| The same in fades | 281, 272, 279 | 453, 435, 466 |
| p99 at 700 ms with 5% lost | 894, 891, 882 | 1,224, 975, 1,048 |
| The same in fades | 918, 936, 881 | 994, 1,496, 1,577 |
| A photo after a break, at 1 Mbit/s and at 100 kbit/s | 2.8 and 17.0 s | 4.1 and 19.3 s |
| Copies that go up for a photo to 12, against a target of 1.2 | 1.18, 1.18, 1.21 | 1.21, 1.23, 1.23 |
| A roster along a chain at 2 kbit/s, s | at worst 59 in 2.0.0; 68, 71, 52, 64, 67, 103 in 2.1.0 | 59, 66, 91, 54, 66, 51 |
| One honest relay among liars, at 30 kbit/s, s | 75 in 2.0.0, and 123 on an overloaded host | 113, 123, 48, with under 1% of packets late |
| One among relays that vouch, at 2 kbit/s, s | 56 in 2.0.0 | 168, 82, 46, with 37%, 35% and 2% of packets late |
| A blocked device, MB a day | 15.5 in 2.0.0; 116 in 2.1.0 | 44 |
| 200 texts each way at 2 s and 30 kbit/s, s | 43 (58) in one earlier run of this release's code | 64 (69) |
| The worst 5 s of `storm` | 1,853 (1,197) in 2.0.0; 1,328 (1,285) in 2.1.0 | 1,460 (1,456) |
| `WholeFleetAnswers`, one run each on a busy machine | 20 s, earlier in this release | 28 s |
| A poll over plain HTTP; the disk for `LargeBody` | 159 bytes and 8.2 MiB in 2.0.0 | 216 bytes and 9.2 MiB |

We suspected forward secrecy's asks. One run each with and without them, on a busy machine, gave a p99 of 0.22 and 0.20 s at
64 kbit/s, so the 0.35 s did not recur there. A photo after a break took the same time without them.

### Not measured again

Floods by strangers, `Backlog`, `connect-storm` on two-core relays, a photo beside another transfer, a photo to 1,000, posts
in a fleet, and a device's backlog at 64 kbit/s left the manual. [Their last figures](figures-2.0.0.md) are kept.

`Burn` ran once, on an overloaded machine. Its `warm` case was safe in 3.0 s, and copied in 69 s. Its `cold` case **failed**: the new
relay had not settled after 10 s. We did not find out whether the load was the cause. Our time limit ended the run during `alone`.

## Method

```sh
go install github.com/nats-io/nats-server/v2@v2.15.3
CGO_ENABLED=0 go install ./cmd/driftwood-lab
export PATH="$PATH:$(go env GOPATH)/bin"
bench/run.sh                            # everything once, in about 70 minutes; needs jq
SEED=2 bench/run.sh cell nats pause 1   # or one measurement
```

The machines were 32-core AMD EPYC (Zen 3) virtual machines with 125 GiB, Linux 6.18, one ext4 disk
and Go 1.26.8. They ran nothing else, but their hosts had other tenants: the same build's CPU time
can differ by a fifth from one machine to the next. Rows marked † ran on a busy machine of the same
size; a slow link or a byte count decides them.

Sends are open loop, and a wait runs from when a send was due until the recipient reads it. Every
history was checked, and no Driftwood run broke a promise. Figures are the median (worst) of three
runs, unless a row says otherwise. Times are in ms. The two systems were run in turn on one machine:
at commit bdf5704 for the faults, and at cac0fd3 or shortly before with no fault. Our bytes are of bdf5704 too.
The device's figures are of be31999 or shortly before.

## Against NATS JetStream

One cell of three servers with two pinned cores each; 2,000 devices, 250 to a process, that keep no
disk; 256-byte bodies; Zipf senders and recipients; 2,000 messages a second, on loopback.
[NATS](../docs/nats.md) runs with TLS, and syncs every write.

### A failing server

These are the waits of the messages due in the 10 s after the fault (`cell SYSTEM FAULT SEAT`). Each
of the three runs hit another seat.

| Fault | NATS p99 | Driftwood p99 | NATS longest | Driftwood longest |
| --- | ---: | ---: | ---: | ---: |
| killed | 6,163 (6,871) | 3.1 (6.5) | 8,541 (10,476) | 27 (60) |
| paused | 6,473 (6,770) | 19 (21) | 12,550 (15,460) | 41 (68) |
| cut off | | 19 (20) | | 40 (65) |
| slow | | 19 (24) | | 51 (64) |
| withholding | | 18 (20) | | 50 (62) |
| burned | | 6.1 (6.1) | | 28 (29) |

Both targets are **met** for every fault. Our worst p99 is 1/238 of NATS's best, against a target of
1/100, and our longest wait is 1/108 of NATS's shortest, against 1/40.

NATS lost nothing. In a run it delivered up to 40 messages out of order, and up to three twice.

### No fault

| | NATS | Driftwood | Ratio | Target | |
| --- | ---: | ---: | ---: | ---: | --- |
| p50 | 6.2 (6.9) | 1.3 (1.3) | | | |
| p99 | 25 (56) | 3.1 (3.7) | 0.12 | 0.5 | met |
| p99 until saved | 15 (36) | 11 (11) | | | |
| Highest rate with a p99 under 100 ms, a second | 2,000 (2,000); 4,000 at best | 23,900 (16,000) | 6 against its best | 10 | **missed** |
| The same with one relay down, against NATS with none down | | 23,900 (20,000) | 6 against its best | 5 | met |
| Server CPU a message, µs | 2,151 (2,170) | 503 (509) | 0.23 | 0.25 | met |
| Server memory a device, KiB | 495 (507) | 87 (88) | 0.18 | 0.2 | met |
| Link bytes a message, running conversations (one run) | 927 | 886 | 0.96 | 1 | met |
| The same, new pairs (one run) | 930 | 1,378 | 1.48 | 1.5 | met |

- **p99.** NATS's moves with its collector and the machine. Its best run on any machine gave 18.
- **Rate** (`ramp`). The load rises every 5 s, through 16,000, 20,000, 24,000, 32,000 and 40,000 for
  us, and a figure is the last step before the first that failed. Our three runs reached 16,000, 23,900
  and 24,100. **The rule is hard on NATS:** it failed at 2,400 each time, then twice passed at 4,000,
  the top of its ramp. So the ratios are against 4,000; by the rule alone they would be 12. Ours ends
  where the one thread that reads and handles a relay's frames is nearly full. No run has held 40,000.
- **CPU.** The largest part of ours is socket writes, about six a message.
- **Memory** is resident size with all devices connected.
- **Bytes** (`pairs`) count both devices' links, with TLS and keep-alives but not TCP/IP. Ours carry
  a seal, a signature, three tags, two receipts and a proof of delivery. A new pair adds two cards
  and a header. On a machine that is short of cores, second offers add to both.

With real device disks, and each device a process (`disks`, one run each), the p50 is 6.8 and the p99
is 16. After a pause the p99 is 20 and the longest wait 43.

## Overload

`bench/overload.sh` puts a cell's three relays on one core, with 400 devices on the other seven of a virtual machine. The cell's
best rate, with a p99 under 100 ms, is 2,800 to 3,500 messages a second. Each figure is the median (worst) of three machines.

| The cell is | Messages a second in its worst 5 s | Quiet senders' p99 |
| --- | ---: | ---: |
| Offered 10,500 a second for 20 s | 5,540 (5,426) | 0.84 s (3.1) |
| Offered 28,000 a second for 10 s, with a burn, and then drains | 3,660 (2,701) | |
| Carrying 2,330 a second as 1,200 more devices connect | 2,124 (1,801) | 0.55 s (1.2) |

A quiet sender sends under half of an equal share. A flooded cell passes its best rate because more letters share each packet.

## A relay after a year

A relay keeps a mark for every pair of devices that has ever written. Here 2,000 home devices have
each heard from 50 to 500 others, which makes 549,000 pairs. The relay has two cores and no traffic.

```sh
CGO_ENABLED=0 taskset -c 2,3 go test -run '^$' -bench Year -benchtime 1x ./internal/relay
```

| | |
| --- | ---: |
| Heap, with the store's cache of 32 MiB | 136 MB |
| Start | 1,718 (1,976) |
| One garbage collection | 9.5 (10) |
| Hashing the whole table, in slices, for the full comparison every ten minutes | 153 (172) |
| Taking a new roster | 0.8 (1.0) |

A pair costs about 180 bytes, or about 490 while it has mail waiting.

## An idle relay

With 2,000 idle devices in each of three cells, a relay used 3.4% of a core (†, one run of 100 s). That
includes their keep-alives and words, for which the target of 5% is **met**.

```sh
driftwood-lab workload idle --devices 6000 --cells 3 --duration 100s > w.jsonl
GOMAXPROCS=2 driftwood-lab run w.jsonl --out result --devices-per-process 250 --device-store memory
```

## Strangers and mirrors

Both were measured on loopback, on 32 cores that other work kept busy.

Strangers flooded each relay of a cell at 1 Mbit/s, for 3 s with each of 61 forms: handshakes, every type of frame, and
the dearest forms. The worst p99 of a text was 46 ms, against 21 ms with no flood (the worse of two runs).

40,000 devices that each polled over HTTPS every 25 s cost `driftwood-ops mirror` 0.78 of a core and 2 GiB. That is
the sum of three mirrors with a third each, in one run. All connecting within 25 s cost 2.2 cores. A poll is 70 bytes
above TCP, or 159 over plain HTTP.

```sh
go test ./bench -run none -bench Strangers -benchtime 1x
go test ./bench -run none -bench Mirror -benchtime 1x -watchers 13334
```

## Field links

[2.0.0's page](figures-2.0.0.md#field-links) has the figures: `bench/links.sh faults loss busy` at 86debed, on 8-core VMs, with TCP's cubic. Every history passed.

| | Measured, worst of three seeds | Target | |
| --- | --- | --- | --- |
| A paused, cut or slow relay adds | up to 96 ms | 0.25 round trips, the copy's 60 ms and its bytes | met |
| A withholding one | up to 52 ms at e5a576d. At 86debed the host stalled in four runs of nine, and not in their twins: up to 150 ms | the same | met; missed on LTE and at 200 ms in those runs |
| The same, with relays stopped for 40 ms five times a second in both twins | up to 60 ms | the same | met |
| p99 with 5% lost | within the target for 27 of 30 classes and runs, and for all 30 at e5a576d | 2.5 round trips, or 300 ms | **nearly**: 303 ms, 313 ms and 2.7 round trips |
| p99 of a busy fleet over its floor | 1.27 at 2 s, 1.35 at 700 ms, and 1.9 to 2.9 on the others | 1.3 | **missed**, but at 2 s |
| A text from a full outbox at 64 kbit/s (`outbox`) | 0.18 s, against 0.21 from an empty one; polls take 3.6% | the same; 5% | met |

[The third way](three-ways.md) explains the misses.

## Attachments

[2.0.0's page](figures-2.0.0.md#attachments) has the table, from `bench/links.sh photos team_photo posts`: seven classes of link, each way, three seeds, and six
for a failing relay. Most rows are of 3da1f93, on quiet 8-core machines. A fault strikes one relay in three, so where it missed every upload of a class the copies are of
367410f. The rows marked ‡ are of 0c525c9 or just after, on a busy machine, where the lab was late with a quarter of the packets of shared links.

| | Measured, at worst | Target | |
| --- | --- | --- | --- |
| To 12 people in three cells, from 256 kbit/s | 5.7 s, 1.18 copies | 7 s, 1.2 | met |
| A text after it, at 64 kbit/s | 0.8 s; 1.0 with both ends on such links | 2 s | met |
| A clean link: copies | 1.14; but 1.17 at 50 ms and 64 kbit/s in one run, and 1.20 at 50 ms and 30 | 1.15 | **missed** on those two |
| A clean link: times plain TCP's time | 1.14 up to 256 kbit/s; 1.21 at 1 Mbit/s and 1.5 on LTE, where the letter's round trip counts | 1.2 | **missed** on those two |
| After a break | 1.16 to 1.25 copies, 1.30 on LTE; 1.2 to 1.9 times an unbroken TCP's time, 3.6 on LTE | 1.15; 1.2 | **missed** |
| 2% lost | 1.21 copies; over twice TCP's time in 2 of 42, at 1 and 8 Mbit/s | 1.3; 2 | met; missed twice |
| A tenfold fall in rate ‡ | 1.20 copies, and once 1.82, on satellite; 1.7 times | 1.3; 2 | missed once; met |
| Beside another program's transfer ‡ | 1.25 copies, and once 1.33; over twice TCP's time in 3 of 42, at worst 4.4 on LTE | 1.3; 2 | missed in 4 of 42 |
| A paused relay adds | 3.0 to 3.3 round trips from 200 to 700 ms, 4 on satellite, 5 on LTE; up to 3.7 s at 50 ms and 64 kbit/s | 3 | **missed** |
| A withholding relay adds | up to 4.2 round trips from 200 ms on, 7 on LTE; up to 7 s at 50 ms and 64 kbit/s | 3 | **missed** |
| Either adds, in bytes | 1% down. Up, 10 to 18% at 256 kbit/s and below, 30% at 1 Mbit/s and 75% on LTE | 5% | **missed** up: [why](bulk-window.md#a-relay-that-fails) |
| Between two thin links | 1.22 times one link's time | 1.3 | met |
| Posts to teams in a fleet: p99 over the floor | 2.5 on LTE, 1.8 on 3G | 1.5 | **missed**: [why](bulk-window.md#posts-in-a-fleet) |
| To 1,000 from 256 kbit/s ‡ (`team-photo --devices 1001 --duration 80s`) | a first text of 40 to 240 bytes 313 to 523 kB up, in 9 to 16 s; a photo 790 to 954 kB, in 23 to 33 s | | |
| 8 MiB to 32 names (`go test -run '^$' -bench LargeBody -benchtime 1x ./bench`) | 8.2 MiB of disk; 51 MiB of heap | one copy; 64 MiB | met |
| One line to 40,000 names (`-bench WholeFleet`) | 140 MB, 14 s; a second line takes 211 MB | 150 MB | met for the first |

With one of the twelve away, each of the nine relays had one file of 154,704 bytes for the photo. Six removed it within a second of the others' acks,
and the absent one's owners within a second of its return.

## One device

| | Measured | Target | |
| --- | --- | --- | --- |
| Idle traffic, TCP/IP included (`idle` †, one run of 30 devices for 30 min) | 1.53 MB a day | 2 MB | met |
| Idle radio wake-ups (the same run) | 2.4 a minute | 3 | met |
| Idle, with one HTTPS mirror (`bench/links.sh day`, at ebf00de) | 2.54 MB a day; 2.5 wake-ups a minute. At 31a62e6, on an overloaded host, 2.78 | 2.7 MB; 4 | met |
| An ordinary day, with one HTTPS mirror (the same) | 2.78 MB, and 3.17 with a separate recovery address. On the overloaded host, 2.96 and 3.35 | 3 MB | met; **missed** with the address |
| Blocked from 60 relays and a mirror (`bench/links.sh blocked`) | 15.5 MB a day of unanswered dials; the radio never rests | 10 MB | **missed** |
| Memory of a busy `driftwood run` (`go test -run '^$' -bench DaemonMemory -benchtime 1x ./bench` †, one run) | 6,586 KiB of PSS | 8 MB | met |
| Memory of the lab's device process (`one-cell --fault none --devices 200 --rate 200 --duration 90s`, one run) | 5.5 MB of PSS | 8 MB | met |
| `status`, and a delivered `send`, with 1,000 and 300,000 messages (`-bench FullFolder` likewise, one run on a busy machine) | 56 and 53; 98 and 111 | no slower | met; 13% over |
| A notice to 2,000 new recipients (`broadcast`): on the sender's disk | 333 (350) | 1 s | met |
| The same, received by all | 372 (401) | 1 s | met |
| 10,000 waiting messages at 1 Mbit/s (`drain` †) | 24.5 s (24.7); their bodies alone need 20.5 s | the link's rate | met |

[The baseline](baseline.md) has the gain over the first working version.

## Loopback, against 1.0.0

All four ran in turn on an idle 32-core machine, with seeds 11 to 13: one machine for `bench/run.sh cell SYSTEM none`, and another for `cell SYSTEM pause SEAT`.
Every history of ours passed. After a pause NATS delivered 26 to 85 messages out of order, and up to one twice.

| | NATS | The baseline, 7a9ece8 | 1.0.0, 8cb8008 | Now, 8b88dcc |
| --- | --- | --- | --- | --- |
| p50 with no fault, ms | 4.7, 5.0, 6.7 | 2.1, 2.0, 2.1 | 1.1, 1.1, 1.4 | 1.2, 1.4, 1.4 |
| p99 with no fault | 18, 28, 67 | 11.4, 11.1, 9.2 | 2.8, 2.9, 4.0 | 3.6, 3.5, 4.3 |
| p99 after a pause, by seat | 5,885, 6,075, 5,852 | 26.5, 23.5, 47.7 | 8.6, 12.4, 16.7 | 19.4, 18.9, 19.1 |
| Longest after a pause | 8,128, 10,418, 10,584 | 282, 172, 217 | 32, 34, 58 | 75, 44, 51 |
| Server CPU a message, µs | 2,052, 2,066, 2,132 | 1,392, 1,371, 1,392 | 431, 459, 550 | 435, 499, 514 |
| Server memory a device, KiB | 504, 504, 503 | 108, 105, 109 | 88, 87, 88 | 97, 97, 96 |
| Link bytes a message | 926, 925, 925 | 1,484, 1,483, 1,483 | 1,185, 1,186, 1,186 | 1,267, 1,264, 1,262 |

Loopback is still **worse** than 1.0.0's in its p99s and its memory, so the target is missed. CPU is within 1.0.0's range. Before [the last changes](three-ways.md#loopback) the p99
after a pause was 24, 18 and 23 ms, and memory 113 KiB. The bytes are mostly the signature that each delivery now carries.

A pause now costs one timeout in every seat. 1.0.0's figure moves from run to run: on another machine it gave 7.0, 19.8 and 19.1 beside our 19.7, 19.4 and 19.5.
We suspect that its devices choose their leads unevenly, so that a paused relay often delays under 1% of messages, but did not check.

The highest rate (`ramp`) was taken for NATS and 92018bd only, in turn on a third machine. NATS held 2,000 a second in all three runs, and failed at 2,400. We held
24,000 in two. In the other, one window at 3,200 a second had a p99 of 169 ms, so the rule gives 2,400, though 24,000 passed later. We did not trace that stall.
An earlier measurement gave 1.0.0 20,100, 24,000 and 24,000, and [the baseline](baseline.md) 3,000.
