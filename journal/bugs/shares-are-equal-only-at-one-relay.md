# Senders' shares are equal only within one relay

Open (K79). It costs time, and no mail.

**How it shows.** A simulated cell that carries 1,450 messages a second is offered 2,400 by 20 senders, through two of its relays. 150 quiet senders reach only the third.

| The quiet ones together write, a second | Their median, s | Their p99, s |
| ---: | ---: | ---: |
| 200 | 0.09 | 0.19 |
| 400 | 1.3 | 4.7 |
| 800 | 1.0 | 4.7 |

Each is one run of 10 s, and a message that had not come by its end counts as coming then.

**Cause.** An owner reads its links in turn, so each entry relay gets an equal share, which it divides among its own senders. No relay knows how many wait at another. The flood test's failure had another cause.

**Why it is not fixed.** [A longer queue wins no larger share](../twice-the-best-rate.md#what-failed). So an entry would have to yield on another's word, and that needs a bound on what a liar gains by it.

| Tried, in one run each | Late, of the test's 900 |
| --- | --- |
| Nothing | 61 |
| An entry's least window follows the number of its waiting senders | 90 |
| An entry rests for half of each second when another has twice its senders | Under 10, which passes. But on a liar's word, an overloaded cell then carried 934 messages a second in place of 1,450, so it is not kept. |

**Test.** `TestKnownQuietSendersWhoShareOneRelayDoNotWaitForBusyOnesAtTheOthers`.
