# One state machine for the search

**Problem.** `endpoint/fresh` had a search for short commands and another for waking phones. They shared 11 flags and set six alarms, and `complete`
meant one thing in each. Over 32 cells a third mode replaced the roll by datagrams, and made a mass start collapse.

**Now.** One search has six phases, each relay five states and each mirror four. A short run is a parameter: it searches before it has a link, counts a mirror's 40 s
from its start, and gives a silent relay two usual dials. One alarm drives every step, and shows a sleep when it rings late. The roll only says who has vouched, and as of when.

What the two searches did differently, and which way was kept:

| | A command | A wake | Kept |
| --- | --- | --- | --- |
| A complete search counts | until a gap in the proofs | for 57 s from its oldest answer | the wake's, which is stricter |
| An unbroken minute stands in for it | no | yes | the wake's |
| A new roster | asks the new relays | begins all tries again | the wake's |
| The first tries begin | at a relay's welcome | at the first proof | the command's, since the silent are tried again after a proof |

**The collapse** had three causes besides that mode.

- A relay answered 8,000 datagrams a second. It now answers all, up to 8 MiB a second, which is what the old cap let forged addresses draw. No answer is longer than its request.
- After a start, a device asked all absent relays within 1.2 s. It now takes 5 s, in an order of its own. More would miss the minute after a restart.
- One lost datagram caused a dial. While others are answered, the dial now waits for three repeats, but for 3 s at most: on a round trip of 2 s they take 13, which the minute lacks.

**What went wrong.** The first version told "listed at the start" by comparing two readings of the clock, which are equal only in the simulation. Every test passed, and
`roster-restarts-never-search-for-the-roster` failed. The unit tests' clock now creeps at each reading.

**It is hardly smaller.** We expected to lose a quarter. But the flags were few lines, and most of the package is the timing of visits on slow links, where a test or a script holds each rule.

The [table of links](../docs/threat-model.md) has a test for each cell, in `search_links_test.go`. The burn is published just after a roll, which the home relays then withhold.
Seconds until the device held it, in the simulation, over two or three seeds:

| | 60 relays | 300 relays |
| --- | ---: | ---: |
| Nobody lies | 31 to 39 | 34 to 36 |
| The others are blocked, and one datagram is lost | 48 to 55 | 36 to 47 |
| Three are lost (60 relays at a round trip of 2 s) | 42 to 52 | 47 to 53 |
| One in each cell lies | 29 to 46 | 34 to 40 |
| All others lie | 39 to 50 | 41 to 43 |
| No datagrams | 40 to 53 | 45 to 48 |

Later, 40 seeds of each other row at 60 relays took 56 s at most, and 16 seeds of the first two at 300 took 49.

These are rates that suffice, and not the least that could. With 300 relays one run took 81 s at 16 kbit/s with no liar, and 67 s at 256 kbit/s and 300 ms without datagrams, though the bytes
would fit. We did not trace those. A device knows its rate only from a few handshakes, so it probably overfills the first link and underuses the second.
