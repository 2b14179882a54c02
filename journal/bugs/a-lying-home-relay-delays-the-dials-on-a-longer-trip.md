# A lying home relay delays the dials on a longer round trip

**Open.** It breaks promise 3.

**How it shows.** In the simulation, with 60 relays, a device on LTE loses UDP just after a roll, and its round trip grows from 60 ms to 2 s. Two relays stay in reach.
One is in another cell, and alone has a new roster. The other is a home relay that withholds the roster and the roll.

| The home relay answers a check | The roster is published | Late runs of 12, and the worst | The same at eea79241 |
| --- | --- | --- | --- |
| 30 s late | as the block begins | 8; 97 s | 10; 98 s |
| 30 s late | 20 s later | 6; 77 s | 2; 69 s |
| at once | as the block begins | 12; 99 s | 12; 115 s |
| at once | 20 s later | 7; 78 s | 7; 94 s |

So it is older than [the late dials](late-dials-miss-a-longer-round-trip.md). Only the second row is worse than it was, and 12 runs are few. The script that [first showed it](one-answer-put-the-last-dials-off.md), which was not kept, gave 86 s to over 120 s.

With the second row's liar, six runs took at most 22 s if UDP passed, and at most 27 s if the round trip stayed short. With no home relay in reach, [the search is in time](late-dials-miss-a-longer-round-trip.md).

**Cause.** It has not been traced. We first blamed the late answer, which the device takes for a queue (`gauge.setRoundTrip`). But a prompt answer does at least as much harm, so a fix for that alone would not do.

**Tests.** Those of `internal/endpoint/known_long_trip_test.go` play the first and third rows.
