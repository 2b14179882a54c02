# Hearing from every relay

## The problem

A device searched only when its freshness proof failed, and a proof comes from two relays of one cell. We had noted
that 59 stale relays could hide the sixtieth. The hole was much wider. Seize a device's home cell, so that nobody pushes
the roster, and two relays of *k* of the 19 other cells. The one keep-alive that could still start a search in time then
picks a seized cell *k* times in 19. So five relays broke P3 for up to one device in 19, though it could reach 55 honest ones.
Only a mirror or a neighbour covered that.

P3 asks that every relay be heard from, or tried, within each minute. An idle day may take 2.7 MB, and took 2.13.

## The options

| | MB a day, with 60 relays | |
| --- | ---: | --- |
| A datagram to each relay every minute | 8.5 | Unanswered, and with no payload at all, it is still 2.3. |
| Each relay pushes its news | over 2 | An address translator lets it in only if the device has written to it within two minutes. |
| Each relay's signature, passed on by a home relay | 5.3 | 64 bytes each, once a minute. |
| One signature by all (BLS or MuSig) | 0.2 | It needs new keys in the roster, or a primitive that no library of ours has. |
| The datagrams, only while no mirror answers | 0 or 8.5 | A stale mirror defeats it. |
| **The XOR of every relay's HMAC** | 0.2 to 0.3 | Every relay works for every device. |

All but the last are arithmetic. The XOR is Katz and Lindell's aggregate MAC, on the keys that freshness proofs already use. An
entry relay gathers its devices' nonces for 750 ms, and sends each other relay one frame. The answer to the device names the
relays that are absent, and the device visits only those. So [the sweep](datagram-sweep.md) became one rule, with a deadline for each relay.

## What it costs

- **A key for each device at each relay**, and a tag every 26 s. That is done off the loop, on one core at most. We feared the keys of a large
  network, so until 3.0.0 a roster of over 32 cells had no roll. Its devices then spent 68 MB a day on datagrams. [That switch is gone](#a-signed-roll-and-why-it-lost).
- **One false tag spoils the sum**, and the entry relay can't tell whose it is. The device then asks for four bytes of each for ten minutes, and
  visits the liar alone.
- **A packet.** The roll would cost 0.5 MB a day in a packet of its own, so a routine proof waits for it.

## What went wrong

- The roll had its own timer, which once it had fired before a keep-alive stayed ahead of it for minutes. A keep-alive now always takes it along.
- Overloaded relays made a quick link seem thin, so sweeps began at 31 s and fed the overload. A link that was quick at the last roll now waits 36 s.
- The search for a way in waited behind the sweep's dials. The one relay in reach answered datagrams, so the sweep never dialled it either.
  About one harsh seed in a thousand found that.

## A start is not word from anybody

The audit hid a burn with fourteen of fifteen relays, and a device that crashed twice took 64 s. A start set every relay's deadline
afresh, so each restart put the sweep off by about 40 s. A device that ran for less than that never swept at all.

| Option | Why not, or why |
| --- | --- |
| Store when the relays were last heard from | Exact, but a write every 26 s, and after a long sleep it needs one of the other rules anyway. |
| Sweep at once, as after a sleep | A fleet that starts together would add its dials to the handshakes that overload its relays. |
| **Call the roll at the second keep-alive, and ask those that two paths miss** | Chosen. Only datagrams come early, about 12 s after the start. Dials keep their time. |

A thin link keeps the old times, since a needless pass would cost it 12 s. So there, and where no datagram passes, the minute
still counts from the start. The first roll used to fall anywhere in the first 26 s, and now falls in the first 5.

## A signed roll, and why it lost

The work for each device was the reason to try BLS. An entry relay hashes its devices' nonces into a tree, every relay signs the root, and a device gets one
signature and its path. The roster gains one line, the root of a tree of the relays' keys and their sum. Commit 1832025d has it, on circl, whose scalar multiplication is
constant-time, and ee56c0d1 removes it. It ran in the lab, and its tests refuse a replay, a hidden absence, another roster, a rogue key and a false share.
It was not finished: see "The operator" below.

Each figure is from one run on a very busy machine. Three in a row are for 3, 20 and 100 cells. † marks arithmetic from benchmarks.

| | MACs | Signed |
| --- | --- | --- |
| **The lab's `idle`:** 60 devices, packets, an HTTPS mirror, six minutes | | |
| A device's MB a day, after its first minute | 2.52, 2.52, 2.50 | 2.66, 2.67, 2.68; about 3.2† with the paths of full batches |
| Its wake-ups a minute | 2.5, 2.6, 2.6 | 2.6, 2.6, 2.6 |
| Its CPU seconds a day | 11, 13, 25 | 21, 22, 21 |
| A relay's % of a core | 0.8, 0.8, 1.0 | 1.0, 0.9, 1.0 |
| Its MB at the peak | 39, 42, 67 | 40, 42, 68 |
| **A relay among a million devices** | | |
| % of a core, without packets† | 6 | 4 with a batch every 4 s; 21 with one every 750 ms |
| Memory | 127 MB | under 1 MB† |
| Mbit/s each way† | 18 | 0.2 |
| After a start, or as a replacement, it is on the roll in | 52 s | the next batch |
| A device that has just started waits for its roll†, beyond a round trip | up to 0.75 s | up to 4 s |
| **Bytes at 2 kbit/s** | | |
| A whole roster | 964, 3,242, 13,718 | 55 more |
| A burn, which each liar makes a device fetch again | 224, or 0.90 s | 264, or 1.06 s |
| The keys of a lost site's 100 relays, once in each run† | none | 38 kB, or 154 s; about half with shared paths |

A tag took 1.5 µs and a key 52 (`BenchmarkAMillionDevices`). With HMAC written out they took 0.5 and 46, or 2% of a core and 46 s, but [that is undone](relay-loop.md). A share takes 0.39 ms to sign and 0.13 to read, and a device's check 2.4 ms.
We had expected the signed roll to save CPU. But its work grows with the relays, as the MACs' does with the devices, and there are 3,333 devices to a relay at any size.

**The test that decided it** was the MAC roll's worst hour: every relay is cold, and a million devices start within 20 s. The model has 3,000 real devices in 10 cells, with 150 messages a
second and a burn. Each relay was slowed to match: 18 ms for a key, 11 handshakes and 135 datagrams a second. A dial to another cell weighs ten times too
little there, so ten times as many devices were denied UDP as each row stands for. The last two rows also restart one relay of each other cell. Every history passed the checker.

| Without UDP | Roll | Of 9,000 links, at 30 s and 40 s | Handshakes a device, and datagrams, by 60 s | p99 until saved |
| --- | --- | --- | --- | ---: |
| none | MACs | 8,870, all | 3.0, 13 | 75 ms |
| 3% | MACs | 8,841, all | 5.4, 9 | 74 ms |
| 3% | signed | 8,807, all | 3.1, 0.7 | 55 ms |
| 10%, and a site restarts | MACs | 8,810, 8,881 | 6.4, 0 | 367 ms |
| 10%, and a site restarts | signed | 8,873, all | 3.2, 0 | 197 ms |

So we were wrong that cold relays would bring the collapse back. They are absent, and are asked by datagram, which they can bear. But devices without UDP dial
them. With 10% of those, 1% of the links were still missing at 60 s, and again 105 s after the site's restart, where the signed roll had all within 45 s.
The model has 30 relays and not 300, does not scale the queue of calls at a cold relay, and takes it that a relay's second core is free for the keys.

**The operator** would pay for the signed roll too. Relays and spares of earlier releases would have to send the signer new keys, and until then every device would visit every relay.
A roster has only the keys' root, so the list itself would have to reach each restored or succeeding signer, and each relay that starts while another is down. None of that was built.

**We kept the MACs.** Their costs fall on servers, and are small at 40,000 devices: 5 MB, 0.7 Mbit/s and 2 s. The signed roll's fall on thin links, on the wait for `saved`,
and on the operator, at every size. It is the better one if relays' traffic is dear, or a million devices include many without UDP.

Schnorr multi-signatures on the relays' Ed25519 keys would need no new key. We did not try them: one relay can spoil a whole round, and a resumed snapshot that used a nonce twice would give its key away.

## A device in a hurry

After a start, `saved` waits for the roll, which spent 750 ms gathering other requests. Such a request now leaves at once, unless the relay's last call left within that time.
In the simulation, on LTE, the roll is whole 0.32 s after the start, and the message is saved by 0.5 s. Before, those were 1.05 and 1.1 s.
