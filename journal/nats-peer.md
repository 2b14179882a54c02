# How NATS JetStream is driven

## The problem

A comparison proves nothing if the rival is set up badly, or measured by other code. So NATS is one
more implementation of the lab's `System`, and gets every advantage that leaves it doing the same job.

## The layout

It comes from a screening made before this code: 2,000 devices, 2,000 messages a second, no fsync,
one run each.

| Layout | p99, ms |
| --- | --- |
| **3 streams, limits retention, push consumers in memory** | 5 |
| 12 streams | 8 |
| 1 stream | 15 |
| pull consumers | 17 |
| consumers on disk | 23 |
| work-queue retention | 113 |
| interest retention | 168 |

Consumers with one replica were cheaper still, but a lost server takes their state.

## Choices made here

- **Plain subscriptions, not the library's consumer wrapper**, which adds a goroutine and a request
  for each device. Subjects are base 36, and the sender's number rides in the message id, which has
  to travel anyway.
- **Repeats are passed on.** The client could drop them by stream sequence, and hold mail back to
  restore order. That would hide what JetStream does, and lengthen its waits.
- **Stream leaders are placed**, one on each server. Left to elections, a run's result would depend
  on how many the victim happened to lead.

## Against the earlier measurement

Single runs of 10 s a phase, on 32 shared cores with two pinned to each server, while the load
average was between 2 and 9.

| | Earlier, median of 3 | This driver |
| --- | --- | --- |
| Server CPU a message | 1,940 µs | 2,068 and 2,157 µs |
| Bytes a message | 936, without pings | 926 and 925, with pings |
| Memory a device | 496 KiB, idle | 664 and 670 KiB, under load |
| Kill: p99, longest | 6.6 s, 11.5 s | 7.2 s, 11.7 s |
| Pause: p99, longest | 6.1 s, 7.9 s (worst 11.5 s) | 6.3 s, 12.0 s |
| No fault: p50, p99 | 3.2 ms, 9.8 ms | 8.5 and 7.1 ms, 197 and 225 ms |

## The row that did not match

The pings cost about 55 bytes a second for each device. At 2,000 messages a second NATS needs four of
its six cores.

With `GODEBUG=gctrace=1`, every 2 s window with a p99 above 100 ms lay at a server's collection, or
just before one. Each took 290 to 480 ms, and they came 26 to 28 s apart; the first fell within about
a second of the first send. With the collector off, the best window had a p50 of 3.6 ms and a p99 of
9.2 ms, and the worst a p99 of 88 ms. `NATS_GOGC` exists so that both can be reported.

Waits also seemed to grow through a run, and we guessed at a scan of the stream's growing block.
Profiles taken 17 s apart showed the same work, and the next run showed no such growth.
