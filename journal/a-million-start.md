# A million devices start

**The problem.** At 0bbe9111, `million` started its devices within 20 s on 300 relays, three to a machine. Within 10 s those machines took in about 90,000 TCP segments
a second, of the 100,000 that they can carry, and were over 90% busy. They never recovered. A tenth of the devices never had three links.

## The cause

The run's records count segments, not frames. So we counted frames in the simulation, with 100 devices on 12 cells, in one run each. A second after the start, each relay
was given a one-way delay, to stand for its load. These are frames for each device, before any change.

| | 5 ms | 400 ms | 1,200 ms |
| --- | ---: | ---: | ---: |
| **In the first 10 s** | | | |
| Requests for a freshness proof | 2.2 | 3.8 | 5.2 |
| Their frames between relays | 13 | 23 | 19 |
| `Hello` and `Prefer` | 8.8 | 16.4 | 11.8 |
| **From 30 to 90 s** | | | |
| Requests for a freshness proof | 2.3 | 3.5 | 6.1 |
| Calls of the roll | 2.3 | 3.5 | 12.4 |
| Their answers, each of which costs the device a tag for every relay in it | 2.3 | 7.1 | 24.5 |

No one frame is at fault. A calm start takes about 45, beside three handshakes and TCP's acks. Among 299 peers, a frame between relays seldom shares a packet.
We infer that 50,000 starts a second filled the machines, and that repeats and sweeps then kept them full. We did not reproduce the collapse.

## Changes

| Change | By itself |
| --- | --- |
| A roll that lacks relays waits as long as it has lately taken through two paths, before a third is tried. Visits keep their times. | With one slow relay, 12 calls in 260 s in place of 27 |
| A device waits for a proof 1 ms for each device of its cell, up to the 3 s that it allows at other times. | With slow owners, 1 request in the first 2 s in place of 5 |
| Planning visits asks once whether the link is silent, not once for each relay. | Not measured. That was up to 3% of a profile. |

The second has a price: in a large cell, a first pick of a dead cell costs up to 3 s.

## What is left

A calm start costs what it did. Its proofs could share packets between relays, but they time the link, and a delay sets off more checks and `Prefer` frames.
A roll with no answer at all is repeated as before, and P3 still has every device visit every relay that misses the roll. None of this has run with a million.

## Wrong guesses

- That deriving the roll's keys never ends. By the code it ends after about 104 calls from each relay, each of which waits for the slowest of 300. Two machines' records show about 50 CPU seconds for each relay before the start, of the 50 to 80 that are needed.
- That cards are looked up at a start. None were counted.
- That a device knows its cell's size when it first asks for a proof. The request leaves before the welcome comes.
