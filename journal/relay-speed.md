# The relay's speed

Each figure is the range of three runs in turn with 4.0.0, on a 32-core AMD EPYC virtual machine. A relay has two of its cores. Three benchmarks ran side
by side, and both releases were driven by the same light devices (`bench/load`, with `-relay`). **Every target is missed.**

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
All of it is on one core, and decoding on the other is not built.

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
