# Late dials missed the minute if the round trip grew

It came with 4dd23fac ([a link that may have slowed](../a-link-that-may-have-slowed.md)), whose entry foresaw it. No release had it.

**How it showed.** In the simulation, with 60 relays, a device on LTE loses UDP and all relays but one, just after a roll. That relay alone has a burn. At the same moment
the round trip grows from 60 ms to 2 s. The burn took 61 to 64 s, where it had taken 42 to 48.

**Cause.** Two searches needed the same seconds, and a silent device cannot tell which it is in. Times count from the last roll.

| The link may have | It needs |
| --- | --- |
| grown long, and lost UDP | all dials out by 52.5 s, for three round trips of up to 2.4 s |
| fallen to 2 kbit/s, and lost one datagram | no dial before 55.4 s: silence shows at 28.2, two passes take 23.5, knocks and ranks 1.4, and the last answer 2.3. The dials' first packets would then keep the request for the roster waiting for 14 s. |

**Fix.** A question and its answer are now one block of AES each, so 44 bytes on the link, and not 52. Two passes take 19.9 s, and the dials leave at 52 s. A relay is asked that way once it
has called the roster current on the roll, which 4.0.0 never does. Only the first two tries are short, in case it has gone back.

| Late runs of 24, and the times | Before | Now |
| --- | --- | --- |
| The round trip grows, and 3% of packets are lost | 24; 61 to 64 s | 0; 57 to 59.8 s |
| The link falls to 2 kbit/s | 0; 44 to 58 s | 0; 42 to 54 s |

The first row has room for one lost packet only if the trips are usual ones. While the relays run 4.0.0, the second case is late if the honest relay is in the last quarter of the pass, by arithmetic.

| Not chosen | Why |
| --- | --- |
| Only dialling sooner | It broke the second row. |
| A keep-alive of 22 s | It would cost every idle device 14% more bytes. |
| Starting the pass as soon as the roll is 0.6 s late | One dead relay would set it off at each keep-alive. |
| Dials in place of the second pass | The kernel sends three packets for each before a long link answers. |
| The update in the answer to a TLS hello | It would save a round trip, and make every visit by dial cheap. It needs changes to both hosts and to bridges, and was not tried. |

**Tests.** `internal/endpoint/late_dials_test.go` and `internal/protocol/probe/short_test.go`.
