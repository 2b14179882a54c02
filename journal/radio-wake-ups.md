# Waking the radio less: a miss

## The problem

An idle device wakes its radio about 2.5 times a minute, once for each keep-alive. The target on a quick link was 1.6, which needs a period of 37.5 s or more.
Heartbeats and mirror polls already share that wake-up, so only the period can change. What is left of promise 3's minute must cover noticing, searching and fetching.

## What we tried

Commit a893e6d3 has a period of 39 s, and 6e0ebabd removes it.

| Version | What happened |
| --- | --- |
| 39 s on any link that can dial every relay in 11 s, with the sweep at 44 s | An overloaded fleet no longer recovered, since it swept when the roll was 5 s late, and not 10. |
| Only after a minute with three links, at 240 kbit/s and 300 ms or better; the sweep at 49 s, and faster | A relay that missed one visit was tried again too late. |
| Also only while no relay has had to be dialled | Every script for promise 3 passed, though most end before a device rests. |

In the lab a resting device woke 1.5 to 1.6 times a minute (a run of 11 minutes, less runs of 6 and 5), and used 2.0 MB a day in place of 2.5. A silent link was replaced in 43 s, not 30.

## Why it lost

A link that is quick now need not stay so. In the simulation, with 60 relays, we let LTE fall just after a roll. The home relays then withheld the roll, and one other relay had the burn.

| The link falls to | Roster held, with 26 s | with 39 s |
| --- | ---: | ---: |
| It stays quick | 38 s | 49 to 52 s |
| 2 kbit/s, and nobody lies | 54 s | 59 s |
| 16 kbit/s, and all others lie | 58 s | 59 s |
| 4 kbit/s, and one relay in each cell lies | 57 s | **over 60 s** |

Both periods miss the minute if such a link also loses datagrams and is blocked from the others, or passes no UDP.

The last row's search takes 21 s, and starts only once the roll is late. No period of 37.5 s leaves room for that. The promises come before the targets, so the keep-alive stays at 26 s.
