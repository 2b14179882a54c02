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
is the likely cause. We did not trace it.

With knocking, most figures are 2 to 6 s later, though relays made no more handshakes and turned away fewer calls. One pair of runs cannot tell that from chance.

We discarded an earlier pair, in which a third or more of the devices got the roster during the blackout. The machine was so busy that their processes seem to have cut the links late.

The model has 30 relays and not 300, so a device that is cut off has ten times fewer to visit. All its devices have UDP.

## A burn at 100 cells

300 real relays, not slowed, had 1,000 devices and 20 messages a second. Three burns, 25 s apart, reached the last device in **4.0, 2.5 and 1.7 s** (target: 5 s), and half of them in 1.8, 1.3 and 1.1 s.
That shows the cost of many relays, but not that of a cell's telling 10,000 devices. In a first try, at a load average of 1,250, the relays did not become ready in the lab's two minutes.
