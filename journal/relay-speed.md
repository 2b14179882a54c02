# The relay's speed

Each figure is the range of three runs in turn with 4.0.0, on a 32-core AMD EPYC virtual machine. A relay has two of its cores. Three benchmarks ran side
by side, and both releases were driven by the same light devices (`bench/load`, with `-relay`). The first pass missed every target. [The second](#the-second-pass) has today's figures.

| | 4.0.0 | Now | Target | The change |
| --- | ---: | ---: | ---: | --- |
| Refill of 2 million letters, s | 73 to 78 | 28.0 to 28.1 † | 20 | The next two rows' |
| Refill of 600,000, 50 a pair, letters a second | 23,500 to 29,900 | 51,700 to 55,300 | | Checks in batches on both cores, and one read of each row |
| Refill of 400,000, one a pair | 11,400 to 12,700 | 23,300 to 23,800 | | The same |
| The same | 10,600 to 11,400 | 33,900 to 38,900 | 40,000 | And nothing is offered back, and each key is unpacked once |
| Start with 10 million letters, s | 14.3 to 15.9 | 3.6 to 3.9 | 3 | [Summaries](starting-from-summaries.md) |
| A saturated cell, messages a second | 20,400 to 25,200 | 31,500 to 35,600 | | [Young letters](young-letters.md) |
| The rate with a p99 under 100 ms, six runs | 2,000, 16,000 and 24,000, twice each | 24,000 and 32,000, three times each | 40,000 | The same |
| A cell's CPU a message at 2,000 a second, µs, six runs | 409 to 489 | 374 to 476 | 300 | The same |
| The same at 1,500, with a round trip of 200 ms | 578 to 695 | 587 to 627 | | The same; within the noise |

† These ran half an hour after 4.0.0's, and not in turn with them. The start and the smaller refills were timed before [the mistake](#starting) was mended.

The profiles below are single runs on a busy Xeon. The rate under real devices, whose target is 24,000, was not measured. Live mail's p99 during the refill of 400,000 rose from 31–35 ms to 44–72. During that of 2 million it fell from 35–39 to 15–20.

**The load generator.** Light devices now send a copy through their second relay and ask for copies, within a real device's share. At 200 ms four in
five texts take two ways, and a message costs a relay a quarter to a half more than on loopback, as it does with real devices.

## Refilling

**The limit** is the replacement's CPU: 2 million letters in 20 s leave 20 µs each on two cores. The link would need 50 MB/s, and the disk 150. A signature alone
takes 13 µs in a batch, of which unpacking its point is two fifths. So checking every signature bounds the refill at about 13 s, before anything is stored.

| µs a signature, in a batch of 236, on a busy Xeon | Keys that sign 50 each | All keys differ |
| --- | ---: | ---: |
| 4.0.0: a batch for each run of one key | 27 | 83 |
| The library's batch for the whole parcel | 22 | 25 |
| **The same equation, with each key's factors summed first** | 13 | 26 |

The last is 60 lines on the library's arithmetic. It follows ZIP 215 as single checks do, and the tests compare the two on points of small order,
encodings that are not canonical, and scalars that are too large.

| Where the replacement's CPU goes, at 50 letters a pair | 4.0.0 | Now |
| --- | ---: | ---: |
| Signatures | 56% | 47% |
| Storing on the loop | 10% | 16% |
| The log and checkpoints | 8% | 8% |
| Compactions | 3% | under 1% |
| Reading, decoding and refs | 6% | 8% |
| Cores in use | 1.1 | 1.8 |

Compactions had risen to 15% once the refill was quicker, since each checkpoint's leftovers spanned both cellmates' fronts. A checkpoint now cuts its tables at each gap in its keys.

**Rejected: a later letter vouches for an earlier one's signature.** It would take nearly all of that 47% away. But a review could not show that it harms only the sender. A relay remembers a
forger only in memory, so after a restart or at a replacement a disputed letter could be handed back in, and each round would cost its *recipient's* link.
That, and a profile that is otherwise flat, stand in the way of 20 s on two cores.

## Starting

The benchmark stops the relay straight after filling it. Of the start that follows, about 55% reads the summaries, 30% the indexes of queues that had not rested, and 15% the senders' cards.
It was all on one core.

**A mistake.** A queue at first gave up its cached entries when it was summed. Under a long fill each letter then cost two searches of the disk, which slowed the fill, so that more queues rested.
Summing took a quarter of the CPU, and three runs with 2 million letters did not end in four minutes. Only a relay that is catching up frees them now, and a search counts for four times as much in the pace.
The first 800,000 letters of the fill then take 38 to 56 µs each, and in one run on a contended host up to 75, against 33 to 57 in 4.0.0.

## A cell's rate

A saturated relay takes 43 to 48 µs a message on 1.55 cores. The toy cell takes 15. **The loop is still the limit,** with 64% of that CPU:

| | Share of a saturated relay |
| --- | ---: |
| Handling frames, on the loop | 42% |
| Reading, decrypting and decoding, mostly on the loop | 14% |
| Writing to sockets | 15% |
| The log | 8% |
| Checkpoints | 5% |
| The collector | 3% |

No function has over 5%. A p99 under 100 ms at 40,000 needs about 48,000 saturated, so both cores full and 41 µs. That takes moving all decoding off the loop, which
[once did harm](rounds-and-wake-ups.md), and then some 7% from small trims. Neither is built. Nor are shards: several cells can share machines.

At 2,000 a second most of the cost is waking up, writing and syncing. Rounds of 2 ms and commits 16 ms apart would come near 300 µs, and both were turned down for the waits that they add.

## The second pass

These are the median and the range of three runs in turn with 4.0.0. The three benchmarks ran side by side. The host took CPU from
the machine in one run, which has the worst figure of each row.

| | 4.0.0 | The first pass | Now | Target |
| --- | ---: | ---: | ---: | --- |
| Refill of 2 million letters, s | 76 (70 to 80) | 28 | 23.0 (22.2 to 23.9) | 20: **missed** |
| Refill at one letter a pair, letters a second | 11,700 (10,700 to 11,900) | 35,400 | 40,700 (34,300 to 43,800) | 40,000: missed in one run |
| Start with 10 million letters, s | 14.3 (14.3 to 16.2) | 3.8 | 2.8 (2.4 to 3.4) | 3: missed in one run |

Nothing that was kept changes a busy cell's path, so **its rate and its CPU at 2,000 a second are still missed.** In turn with eea79241, and with the reading ahead below, a saturated cell carried 24,700 to 34,000 a second
against 26,200 to 32,800, and took 384 to 512 µs at 2,000 a second against 366 to 427. The worst of those had the host's worst interference.

**The rate under real devices misses its 24,000 too** (`bench/run.sh stairs driftwood none 28000`). In turn with 9c0ff8c4, 88f0e9bc held 12,000, 16,000 and 20,000 a second, and 4.0.0 held 12,000 each time.
The host interfered most in the run of 12,000. In the other two a message took 220 µs of the relays' CPU, where 4.0.0 took 260 and 294.

### Where the time went

Each column is one profile on a very busy Xeon, as a share of one relay's CPU.

| | 2,000 a second | Saturated | | A replacement, before | After |
| --- | ---: | ---: | --- | ---: | ---: |
| Handling frames | 33% | 43% | Signatures: the sum of points | 21% | 18% |
| Reading and decoding | 17% | 15% | Unpacking their points | 17% | 19% |
| Writing to sockets | 14% | 15% | Their hashes and factors | 9% | 7% |
| The log | 11% | 9% | Storing on the loop | 14% | 16% |
| The collector | 7% | 3% | Encoding a parcel, only to bill it | 3% | none |
| The scheduler | 6% | 4% | The log and checkpoints | 10% | about 11% |

| Change | By itself |
| --- | --- |
| Up to eight parcels that wait are checked in one batch, and a letter is hashed once for its ref and its signature. | 700,000 letters took 9.3 to 10.1 s, against 10.5 to 11.1. |
| A courier keeps 16 requests under way to a cellmate that answers within 250 ms, and a parcel is billed without encoding it. | Not timed alone. Manifests had waited behind a limit of 6, so few parcels were ever there to be joined. |
| A scan of over 2,500 rows reads on another core. | The loop's part of a start fell by 0.8 s of 4.0, in one profile. |
| A summed queue is made in one step, and a mailbox's queues are sorted once. | By about 0.4 s more |
| Relays' links are read ahead, one turn at a time (ac13c8b8, removed in f47df5c8). | None: it is the saturated figure above. |
| A third processor for the runtime | Slower in all six runs, by 4 to 13% |

The figure for one letter a pair is flattered by the benchmark's 1,000 senders, since a batch unpacks and multiplies each key once.

### What stands in the way

- **The refill** takes 20.5 µs of CPU a letter on 1.8 cores, and 20 s needs 18. Over two fifths is signatures. A replacement takes answers unchecked if both cellmates have them. The same
  rule for letters would come near 14 s, and a ref covers the signature. But both may hold a letter whose tag is good and whose signature is false, so it needs the review that the later letter's word failed. It is not built.
- **The rate.** At 43 µs a message, 40,000 a second is 1.7 of the two cores, and the loop has 63% of that. So the loop must lose a quarter, and no function has 4% of a relay.
- **The CPU at 2,000 a second** is as flat. Each commit syncs twice, which is what tells a damaged last record from a torn one, so that stays.
