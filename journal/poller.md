# A relay reads all its links from one poller

**Problem.** At 2,000 messages a second a cell's relays took 720 to 1,050 µs a message, and 118 KiB a device. `perf`
put 17% of their time in Go's scheduler and 11% in its monitor thread, against 15% in handling frames. Each packet woke
a thread for its link's goroutine, and that thread woke another to look for more work.

The figures are from `bench/run.sh cell driftwood none`, mostly cut to 5 to 10 s, on a machine whose other cores were
busy. One build's CPU time varies there by a tenth and its p99 by more, so only runs in one table can be compared.

## How to wait

One goroutine now reads every plain TCP link through epoll, relays' links first, and writes each link once a round. The
sockets are taken out of the runtime's own poller, or it would still wake for each packet. Tunnels, wrapped
connections, devices and other systems keep a reader for each link, and both kinds share one `step`.

| How the poller waits, one run each | CPU, µs | p50, ms | p99, ms |
| --- | ---: | ---: | ---: |
| No poller | 1,022 | 1.9 | 6.1 |
| Parked in the runtime, 2 processors | 996 | 2.1 | 7.8 |
| The same, 3 processors | 900 | 1.9 | 6.1 |
| The same, 1 processor | 797 | 1.9 | 6.6 |
| In a raw `epoll_wait`, keeping its processor, 3 processors | 851 | 1.9 | 5.7 |
| In a raw sleep, with rounds 250 µs apart, 3 processors | 815 | 2.3 | 6.9 |

So a poller alone saved almost nothing. The cost was in waking threads, not in having goroutines. One processor is
cheapest, but every signature check and compaction would then hold up messages.

We chose by load, and have since [dropped the middle way](rounds-and-wake-ups.md). A quiet poller parks. From one packet a millisecond it waits in a raw call, and from eight it lets a
millisecond pass between rounds. It gives its processor up while other goroutines wait for one.

Sleeping between all rounds is simpler, and was built (075772f). At 700 µs it saved 5 to 10% of the CPU, but took the
p50 from 1.3 to 2.6 ms and the p99 from 3.5 to 5.9: a first letter waits for three rounds.

## The runtime's monitor

On two cores the poller keeps one processor, and the store blocks the other in a sync. The monitor takes that one away
and, having found something to do, goes back to waking every 20 µs. With a sync every 4 ms it never backs off.

| Two runs each, except the first | CPU, µs | p99, ms |
| --- | ---: | ---: |
| 2 processors | 1,097 | 4.8 |
| 3 processors, so that one is idle (879ec84) | 832, 822 | 5.7, 7.0 |
| 2 processors, and the runtime is told that the sync blocks | 785, 708 | 6.1, 4.8 |
| 2 processors, and syncs 8 ms apart | 719, 676 | 11.6, 4.7 |

The third processor came first, and we missed its price for a while. A log of the poller's stalls showed 3 to 10 ms at
nearly every collection: two idle mark workers and the poller shared two cores, in the kernel's time slices. Locking the
poller to a thread did not help, nor did a short slice for that thread.

We first chose the hint (6101a9c), though it needs `runtime.entersyscallblock` through a link name. We expected a heavy
load to undo what wider gaps gain. Commits later moved to 8 ms apart for [another reason](commit-log.md), and we
measured again, alternating the two builds in runs of 10 to 12 s. CPU µs a message, median and range:

| Messages a second, and cores a relay | Runs of each | With the hint | Without |
| --- | ---: | ---: | ---: |
| 200, two | 4 | 2,635 (2,050 to 2,767) | 2,768 (2,693 to 2,938) |
| 2,000, two | 4 | 572 (551 to 610) | 575 (476 to 585) |
| 2,000, one | 3 | 513 (510 to 556) | 534 (482 to 590) |
| 10,000, two | 4 | 240 (182 to 259) | 232 (222 to 239) |

The machine was too busy to show less than about 5%, so we also read the monitor's own time from the kernel. At 2,000 a
second it took 5 to 7 ms of each second with the hint and 11 to 12 without, of the relay's 330 to 380. At 10,000 it took
7 and 8. So the guess about load was wrong, and the hint is gone (439200e). We did not measure a slow disk.

The name is still there in Go 1.27 and 1.28rc1, marked as not to be removed. But nothing promises what may run between it
and `exitsyscall`, and a mistake there would corrupt memory. A timer slack of 250 µs, which needs no such trick, gave
520 to 599 µs, and was not kept either.

## Memory

The goroutines' stacks were worth 10 to 18 KiB a device. The rest came from the collector's setting. A connection
allocates 44 KB and keeps 9, so a storm earned the heap room to grow and left it full of holes. Handshakes now earn no
room, and other work earns four seconds of its allocation, which halved the collector's share of the CPU.

Of 86 KiB a device, about 32 are the pages of the lab's program, counted three times. Dropping each peer's parsed
certificate would save 5 more, but means changing what `crypto/tls` says not to change.

## Result

Full runs of one build, two each, with and without the poller:

| | CPU, µs | p99, ms | KiB a device |
| --- | ---: | ---: | ---: |
| A reader for each link | 713, 711 | 4.6, 4.3 | 96, 94 |
| The poller | 617, 534 | 3.7, 3.9 | 85, 86 |

With one core a relay and 7,000 messages a second, the p99 was 3.7 s with readers and 0.26 s with the poller (one run).

## What is left, and wrong guesses

- A quarter of the time is socket writes: about six a message, at 20 µs or more each with the wake-up at the other end.
  Only fewer frames would cut that. Holding receipts between relays for 2 ms, to share a write, saved nothing.
- We expected a poller shared by a pack of devices to raise the lab's rate. At 12,000 a second sockets, TLS and the
  scheduler were a quarter of their time, and most of that would remain. It would also help no real device.
- We had put a handshake at 0.25 ms. On small virtual machines it took 1.3 ms, and the rest of a new link as much
  again, so a fixed pace drowned a new relay. The pace now follows the time that handshakes are measured to compute.
