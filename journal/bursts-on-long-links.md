# A window leaves a long link in bursts

**Problem.** With 200 texts of 120 bytes waiting each way, [the last arrived](backlogs-on-thin-links.md#200-texts-each-way) after 2.9, 13 and 61 to 78 s on the three slower links.

**The target** is 1.5 times the time of their real bytes, plus the floor. The 306 bytes that a text cost under 2.1.0 give 2.3, 11.5 and 38 s, and **those are still missed.**
A letter and a signed ack now take 445 bytes of the uplink, which would give 2.7, 14.9 and 49 s.

## Where it went

We logged every frame and packet of one phone, from a cold start.

| At 700 ms and 100 kbit/s, before | Up | Down |
| --- | ---: | ---: |
| Letters | 68 kB | 59 kB |
| Acks | 27 | 21 |
| Receipts | | 15 |
| Other frames | 2 | 1 |
| Handshakes, TLS records, TCP and IP | 17 | 18 |

Of 14.7 s, those bytes took 9.1, connecting and the last letter's flight 1.8, and the uplink stood idle for 3.8. Each window left in one bunch, whose receipts then waited behind the other direction's bunch.

On the slowest link a bunch of 8 KiB did not fit the buffer of 5.6 kB. Two runs lost 52 and 128 packets. Each loss stopped a connection for several seconds, so the device offered its letters again and changed its lead, and up to
200 kB came down.

## What changed

1. **Bursts.** If a round trip is over 0.3 s, a window is spread over one, in bursts of 0.3 s, unless the link is known to be faster (`pace/window.go`). The pace comes from the window, and the measured rate can only raise it.
   Earlier trials went by that rate, which is often under half of the truth.
2. **The letter before** is left out of a frame, but for its digest (`wire/shorthand.go`). An upload fell from 338 bytes to 308, and a delivery from 300 to 272.
3. **A backlog's first letter gets the time of a whole TLS record.** Its receipt shares one with mail, so it always seemed late, and was offered again.

These are seconds, as the median (worst) of four phones, in one run of the lab's `break-backlog` with its breaks moved earlier. Nobody tells the phones, which costs 0.3 to 2 s more than a cold start. TCP ran cubic, and the machine was busy.

| | 300 ms, 700 kbit/s | 700 ms, 100 kbit/s | 2 s, 30 kbit/s |
| --- | ---: | ---: | ---: |
| 2.1.0 | 4.1 (5.7) | 17.9 (22.2) | 70 (73) |
| Before, and before forward secrecy | 3.4 (4.4) | 13.0 (14.6) | 63 (83) |
| 1 alone | 3.4 (3.7) | 12.9 (13.7) | 53 (59) |
| 2 and 3, with shared receipts | 3.3 (3.5) | 13.0 (15.9) | 69 (84) |
| **1, 2 and 3** | 3.1 (3.4) | 12.0 (13.3) | 43 (58) |
| Those, with shared receipts | 3.2 (3.5) | 12.0 (13.1) | 48 (54) |

We did not time 2 and 3 apart.

From a cold start, under BBR, two runs took 2.9 and 3.0, 14.7 twice, and 65 and 80 s before. Three now took 3.3 to 5.8, 12.4 to 13.7, and 49 to 54 s. The machine's load was then four times as high, which spoils the first link's figure.

**The price.** On a long link a text can wait for the end of a burst: 0.3 s, or half a round trip behind a letter of 4 KiB. Mostly it would have spent that time in the link's queue.

## What failed

- **Shared receipts.** While mail was coming down, the entry relay passed on only every fourth letter's receipts, which cover the others. That saved 8 kB down and no time, since the uplink is the limit. It is in 2371e6c7, and was taken out in 3a8e4d85.
- **A window that doubles in each round trip, or tolerates 0.6 s of queue.** Neither gained anything that one run could show.
- **A first window of one second of the handshake's rate,** up to 32 KiB, with that longer queue. From a cold start it took 2.5, 11.0 and 51 s, against 2.8, 12.1 and 48. In the lab its worst on the middle link was 18 s, against 12.
  And 32 KiB are two minutes of a link that falls to 2 kbit/s, ahead of any roster.
- Bursts at first went by the time of answers alone, and so slowed a flooded cell on quick links. They now also need the link's own round trip to be long. The figures are from before that.
- Our first shortened workload ended before the slowest phones had finished. The lab then lifts its limits, so every version seemed to take 42 s.

## What is left

On the quickest link the window needs four round trips to grow. On the slowest, the bytes and connecting alone take 35 s, and a few packets are still lost when the kernel sends at once what it has held back.
Acks are 30% of the uplink, and owners need one for each letter.
