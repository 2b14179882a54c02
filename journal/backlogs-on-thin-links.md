# Backlogs on thin links

Figures on real packets are of the shipped programs in one cell, with the phone behind a buffer of 1.5 s. The kernel ran BBR; it refused cubic for these runs, which
most phones use. The machine was busy, and runs were made side by side. Simulated figures are those of `backlog_cost_test.go` in `endpoint`.

## Learning of deliveries

Each message has its own ack, so a sender that came back had to offer each letter (39 bytes) and read each ack (100).

| Option | Verdict |
| --- | --- |
| An ack stands for every letter that its own follows | Wrong. The recipient may have passed one over, and a message may have been sealed twice behind different letters. |
| One signature on a list of ids | Owners keep, copy and look up answers by id, so each row would need the list. On a thin link letters are also taken one by one. |
| **An ack carries a hash of the ids that were taken in a row** | Chosen. |

The sender hashes its own ids, starting from the last ack that it has. If it comes to the same sum, the recipient has signed for each of them. So skipped, refused, cancelled and late letters
need no rule: the sums then differ, and the acks are fetched one by one as before. The model of letters has the rule, and finds a false `delivered` under the first option.
A message with files is never covered, since its owners may need its ack.

| 2,000 deliveries, 300 ms and 64 kbit/s, one run each | Time | kB up, down |
| --- | ---: | ---: |
| 2.1.0 | 2.1 s | 3, 10 |
| One ack each | 70 s | 108, 254 |
| With sums | 1.8 s | 3, 2 |

It costs 16 bytes in the ack of a letter that names another, and nothing otherwise: a tenth more on the uplink of a phone that takes a backlog.

If the recipient has taken only some, samples close in on the last. The first version spread each round's samples over all that waited, and so never closed in: 700 of 2,000 took 48 s
on the slowest simulated link, and now take 21.

## 200 texts each way

Seconds until the last of 120 bytes has arrived. The target is 1.5 times the time of the letters' bytes, plus the floor. **It is missed on all three links.**

| | 300 ms, 700 kbit/s | 700 ms, 100 kbit/s | 2 s, 30 kbit/s | kB down on that last |
| --- | --- | --- | --- | --- |
| Target | 2.3 | 11.5 | 38 | |
| 2.1.0 | 2.6, 2.7, 2.7, 2.7 | 10.5, 10.5, 10.5, 11.5 | 49, 58, 63, 67 | 109 to 147 |
| With sums | 3.1, 3.2 | 12.6, 13.4 | 62, 79 | 135, 154 |
| **And no copies of a backlog** (kept) | 2.7, 3.0 | 12.8, 13.2 | 61, 68, 72, 73, 78 | 117 to 172 |
| And a window of 1.25 s, at least 5 KiB | 2.8, 2.8, 2.9 | 12.9, 14.5, 16.5 | 58, 59, 61, 71 | 115 to 117 |

Copies were meant for a link with time to spare, but a backlog sent up to 48. Without them it takes 110 kB up in place of 123 on the quickest of these links.
The smaller window (86c3e885) gained on the slowest link about what it lost on the middle one, so it was taken out again (bdaa4cc3).

These did no better on the slowest link. Each differs from the last row only in a constant of `pace/window.go`.

| Window | Time | Why |
| --- | --- | --- |
| 1.25 s of the measured rate, with no least size | 66, 76 | It loses no packet, but the rate is underrated by up to two thirds, and the link stands idle. |
| The same, growing into a third of a round trip's queue, as the last row does | 63, 71 | The same. |
| 2 s | 60, 63, 79 | One run in three still lost a burst, and standbys then pushed the mail again. |
| 2.75 s | 58, 65, 70 | The same. |

**What is left.** 110 kB cross each way, against 85 under 2.1.0, since each text has a signed ack. That alone is 29 s of the slowest link, after 6.5 s of connecting, so the target needs a link that is never idle.
But letters leave in bunches, and a bunch's receipts take two round trips even with no loss. [Spreading the bunches](bursts-on-long-links.md) came next.

**A wrong guess.** 500 waiting texts seemed to take 35 s at 64 kbit/s, against 24 under 2.1.0. The link's emulator had two threads that read one device, which probably held packets back. With one, they take 24 to 26 s
before and after these changes, and 27 under 2.1.0. Converted mail was not measured again.

## One device and 40,000 others

`BenchmarkTheWholeFleetAnswers`, one run before these changes, on six cores that the relays shared: a line to all was saved in 10 s. On its return the device took 40,000 first letters, and learnt of 40,000 deliveries, in 20 s together.
