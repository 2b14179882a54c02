# A busy relay works in rounds, and an idle one wakes less often

**Problem.** A cell took 654 µs of CPU for a message at 2,000 a second, where a toy cell needs 191, and 43 µs a second for an
idle device, where arithmetic gives 1. In `perf`, handling frames was 31% of the first figure and 8% of the second. Most of
the rest was waking up: epoll, the scheduler, the runtime's monitor, and writes that carried one frame each.

"Idle machine" below is a 32-core EPYC with nothing else on it. The other figures are from a machine with a load of 100 to 500,
where CPU time varies by a tenth and waits mean nothing.

## First, the load generator

`bench/load` once hid a regression by sending lighter acks than devices do. We counted a relay's frames under 2,000 real devices.
The light ones differed in four ways. Their seals were 11 bytes short. They claimed a retry timeout of 1 s, so standbys never looked at a
late letter. They never repeated their `Prefer`, which real devices did 0.4 times a message. And they kept alive half as often.

`TestLightDevicesSendWhatRealOnesDo` now compares the kinds, counts and sizes of frames. It cannot compare what depends on timing. The light
devices claim 100 ms, where a real one on loopback says 15 to 20 and more under load, and they repeat it every 4 s while they get mail. They still never retry.

## Rounds

The [poller](poller.md) had three ways to wait. Between one and eight packets a millisecond it woke for each packet on an accepted link. That way is
gone, and with it the second epoll set. Below one packet a millisecond the poller answers at once, and above it lets a gap pass between rounds.

| Idle machine, `BenchmarkRate`, steps of 3 s | µs at each relay, at 2,000 a second | p50, ms | p99 at 24,000 a second, ms |
| --- | --- | ---: | --- |
| Before (febc18a0) | 161, 178 | 3.4 | 866, 214 |
| A gap of 1 ms | 150, 140, 158 | 3.9 | 390, 660, 693 |
| 2 ms | 140, 129, 122 | 5.7 | 977, 551, 108 |
| 2 ms, and a third processor for the runtime | 132, 138, 132 | | 2,800 to 3,400 |
| **2 ms, and only devices' links are read ahead** | 125, 128, 127 | 5.7 | 177, 487, 164 |

The three middle rows also read and decode relays' links on the second core. We expected that to take a twentieth off the loop, and it seems to have
done harm. Perhaps the poller then waits for its helper goroutine to finish a link. The switches are in 8d083928, and went in 5b1bdc06.

`BenchmarkFleet` with one cell, which we did not tune on, went from 885 and 851 µs a message to 826 and 732, with [the loop's own gains](relay-loop.md). Its p50 rose by 3.4 ms,
since a first letter waits for three rounds.

The poller's helper goroutines now start only when rounds take half of the gap, since waking one costs more than a few writes. That was not timed alone.

## The runtime's monitor

It took 10 to 18% of a relay at 2,000 a second, and 34% of an idle one. It polls every 20 µs after it has taken a processor from a system call, or after a
call has woken it, and otherwise backs off to 10 ms. We had blamed the lack of an idle processor, but a third one left it at 12%. There were two causes.

- The store's goroutine is woken by a timer or a channel, so it inherits its processor's time slice. The monitor sees one slice that has lasted over 10 ms, and
  takes the processor from any sync that it finds. One `runtime.Gosched` before each commit starts a new slice. **The monitor fell to 1.0 and 1.7%** in two runs.
  This disk was slow, so a quick one will gain less.
- Each freshness proof reads the uptime, by an ordinary system call, which woke the monitor. It is now a raw call, as those on sockets are. The monitor fell to 7% of an idle relay.

## An idle device

In 26 s it sends one keep-alive, and gets one proof and two pings. Each ping woke its relay twice: for its timer, and 8 ms later for the write. A relay's timers of
10 s or more now ring together, up to 100 ms late. A device allows a ping 500 ms. The simulation does not model this lateness.

| 4,000 real devices in one cell, one run each, on the busy machine | µs a second for each device, over 80 s | Over 157 s |
| --- | ---: | ---: |
| Before | 50 | 43 |
| Long timers ring together | 32 | |
| And the uptime is read by a raw call | 22 | 19 |

The target of 10 is missed. These runs include each device's first three keep-alives, which are all timed, and so wake its relay's cellmates at once.
But the third minute alone still took 18. A quarter of that is Go's scheduler waking for each keep-alive, a quarter the writes, and 15% the handling of frames.

## Smaller things

| Change | By itself |
| --- | --- |
| A frame is decoded twice only if it has over 512 unread bytes. Every forwarded letter used to be decoded, encoded and decoded again, in case it had. | Decoding fell from 6.5 to 4.5% of a saturated relay. |
| Huge pages for the heap (0ea6ac9f, removed in 1b6c93e9) | 1 to 7% less CPU side by side, for 8 MiB and a guess at which mappings are the heap. Not kept. |
| Commits 16 ms apart, not 8 | Commits fell from 15 to 9%. Not kept, since "saved" would wait 4 ms more on average. |

We left the collector alone: it is 3% of a saturated relay.

## What limits the rate

The targets of 48,000 a second under light devices, and 32,000 under real ones, are both missed.

**Light devices** (idle machine, d493552a, four runs). The p99 was 37 to 57 ms at 16,000 a second, 101 to 253 at 24,000, and over 600 at 32,000, where a relay took 46 to 49 µs a message.
Keeping the stores in memory changed nothing. The loop is the limit: it has 64% of a saturated relay's CPU, and 49 of those points are inside `Relay.Received`.
Reading and decoding on the loop are 6.5, and writing 3. So moving all that is left off the loop would gain three tenths at most, and 48,000 needs a loop that is twice as fast, or two loops.
The profile is flat, with no function over 4%.

**Real devices** carried 16,000 a second with a p99 of 31 ms, in a ramp that went no higher. An earlier run had broken at 9,600 with a p50 of only 7.6 ms, and we blamed the busiest sender,
who has an eighth of all messages. A send takes about 250 µs of a device's one loop, and a quarter of that checks the ack's signature. On the busy machine that sender did fall seconds behind.

So we checked a busy sender's acks in background jobs (fd5645fa, removed in e5e3f4e5). The guess was wrong. With the host quiet the p99 at 16,000 was 27 ms against 31, and that sender's 23 against 30, in one run each.
While the host took CPU from the machine, both builds broke early, for all senders alike. By arithmetic that one loop is full near 32,000 a second, so the change may matter once relays can carry that.

Real devices took 690 to 940 µs a message on the busy machine. Two fifths of that is public-key work, since most of these messages are first contacts. The collector has 9%,
socket writes 6%, and the lab's store 5%. We changed nothing there.

## The gap is now 1 ms

Rounds of 2 ms raised the calm p99 on loopback from 6.6 to 9.5 ms, and the p99 after a relay's pause from 21.8 to 30.4. A failing relay must not cost more than it did.

| Idle machine, real devices at 2,000 a second, two runs | p50, ms | p99, ms | µs a message | Best rate, one run |
| --- | ---: | ---: | ---: | ---: |
| 2 ms | 4.5 | 8.8, 8.9 | 362, 351 | 12,800 |
| **1 ms** | 2.9 | 6.3, 7.0 | 396, 429 | 19,200 |
| 0.5 ms | 2.3 | 6.0, 6.0 | 474, 487 | |

A pause then still added 17 to 18 ms, against 15.2 in 2.1.0, since a retry waits for the usual answer and 14 ms more. With 11 ms it added 15.0 in two runs, and the calm p99 did not rise.
Only links that usually answer within 11 ms use that. On a longer one nobody would notice the gain.
