# One late answer put the last dials off

It came with [the late dials](late-dials-miss-a-longer-round-trip.md) and [the wait after a blackout](../back-from-a-blackout.md). No release had it.

**How it showed.** In the simulation, with 60 relays, a device is blocked from all but the one that has a burn, and reaches that only by dial. About 50 s after the last roll, one other relay answers one datagram.

| Link | Worst of four runs, with no answer | With the answer | Now |
| --- | ---: | ---: | ---: |
| 60 ms, 8 Mbit/s | 51.6 s | 59.1 s | 56.5 s |
| 50 ms, 64 kbit/s | 51.9 s | 61.3 s | 56.6 s |
| 700 ms, 100 kbit/s | 53.4 s | 63.7 s | 55.9 s |

**Cause.** A silent link's dials can wait until 52 s only because they then leave together. The answer ended the silence. So they were held for 3 s, and then left a tenth of a second apart or more.

**Fix.** Dials that were put off keep their deadline. Their gap is the time that is left, divided among them, and the wait is skipped if they would not fit behind it.
A first try counted that deadline from the last roll, and changed nothing on the quickest link, where the liar had time to answer a roll. It now counts from each relay's own last word.

**A second way.** One entry relay could bring every relay's word as 4.0.0 gives it. The device then asked long questions, whose two passes do not fit a link that has fallen to 2 kbit/s. That now takes two entry relays.

**Not fixed.** If the round trip grows to 2 s during a block, and the only home relay in reach answers a check 30 s late, the device takes that for a queue. It then made no dial for a minute, in one run of three.
[That bug has a file of its own.](a-lying-home-relay-delays-the-dials-on-a-longer-trip.md)

**Tests.** `internal/endpoint/late_sign_test.go`.
