# A blackout and a burn, for a million devices on one machine

All figures are from commit 45b1ecf1, on a machine that was overloaded with other work. Links were shaped above TCP, at 10 Mbit/s and 60 ms. There was no mirror. Every history passed the checker.

## A blackout ends

We used [the roll's model](roll.md#a-signed-roll-and-why-it-lost): 3,000 real devices in 10 cells, with 150 messages a second, and relays slowed to stand for 10,000 devices a cell. All devices
had three links, and were then cut off for 70 s. A relay was burned after 30 s of that. A second network ran at the same time with [knocking](knocking.md) turned off.

Seconds from the return, as median / p99 / last, from one run each:

| Until a device has | As it is | Without knocking |
| --- | --- | --- |
| the new roster | 3 / 15 / 22 | 3 / 10 / 17 |
| that and a link (target: 60 s) | 20 / 48 / **53** | 18 / 42 / 50 |
| three links, counting a guest | 50 / 97 / 115 | 47 / 91 / one still lacked them at 120 |
| Devices without three at 60 s | 24% | 22% |
| Handshakes a device by then | 3.7 | 3.9 |

The target is met, with little room. **Three links take much longer than a minute.** From 60 to 80 s the relays made a sixth of the handshakes that they could have, so the devices' own back-off
is [the likely cause](#why-the-last-links-were-late).

With knocking, most figures are 2 to 6 s later, though relays made no more handshakes and turned away fewer calls. One pair of runs cannot tell that from chance.

We discarded an earlier pair, in which a third or more of the devices got the roster during the blackout. The machine was so busy that their processes seem to have cut the links late.

The model has 30 relays and not 300, so a device that is cut off has ten times fewer to visit. All its devices have UDP.

## A burn at 100 cells

300 real relays, not slowed, had 1,000 devices and 20 messages a second. Three burns, 25 s apart, reached the last device in **4.0, 2.5 and 1.7 s** (target: 5 s), and half of them in 1.8, 1.3 and 1.1 s.
That shows the cost of many relays, but not that of a cell's telling 10,000 devices. In a first try, at a load average of 1,250, the relays did not become ready in the lab's two minutes.

## Why the last links were late

We traced the blackout in the simulation: 600 devices in three cells, with handshakes priced as for 10,000 a cell. The last devices had been dropped by a full line six times or more within seconds, since
their dials were already under way, or were the sweep's. Each time doubled their [rest](bugs/a-storm-never-ended.md). It reached a minute just as the lines began to clear.

A rest is now at most 30 s, or as long as the device has been turned away. These are seconds from the return, as median / last, with three seeds for the first row and one to three for the others.

| | The roster and a home link | Three links | Calls a device |
| --- | --- | --- | ---: |
| Before | 36 / 85 to 88 | 55 / 89 to 91 | 17 |
| **As it is now** | 36 / 56 | 62 / 74 | 18.5 |
| Any handshake that gets through ends the rest | 37 / 95 | 65 / 99 | 19.5 |
| A rest doubles only once it is over | 39 / 66 | 64 / 83 | 22.5 |
| At most 30 s, or a quarter of that time | 36 / 56 | 62 / 76 | 18.5 |
| The same with 20 s, and with 40 s | 36 / 60; 39 / 66 | 67 / 81; 59 / 72 | 19.7; 18.3 |

The median device has its third link 7 s later, since those that had none now go first. The rule with the quarter made a start of 50,000 a cell take 542 to 553 s, and not 433 to 457. Under the chosen one it
takes 447 s, and starts of 12,500 and 25,000 are as before. It was not run on real processes.
