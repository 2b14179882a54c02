# Senders' shares were equal only within one relay

Fixed (K79). It cost time, and no mail.

**How it shows.** A simulated cell that carries 1,450 messages a second is offered 2,400 by 20 senders, through two of its relays. 150 quiet senders reach only the third.

| The quiet ones together write, a second | Their median, s | Their p99, s |
| ---: | ---: | ---: |
| 200 | 0.09 | 0.19 |
| 400 | 1.3 | 4.7 |
| 800 | 1.0 | 4.7 |

Each is one run of 10 s, and a message that had not come by its end counts as coming then.

**Cause.** An owner reads its links in turn, so each entry relay gets an equal share, which it divides among its own senders. No relay knows how many wait at another. The flood test's failure had another cause.

**Why it stayed open.** [A longer queue wins no larger share](../twice-the-best-rate.md#what-failed). So an entry would have to yield on another's word, and that needs a bound on what a liar gains by it.

| Tried, in one run each | Late, of the test's 900 |
| --- | --- |
| Nothing | 61 |
| An entry's least window follows the number of its waiting senders | 90 |
| An entry rests for half of each second when another has twice its senders | Under 10, which passes. But on a liar's word, an overloaded cell then carried 934 messages a second in place of 1,450, so it is not kept. |

**Fix.** Each owner counts, for each entry relay, the letters that it has checked and stored, and their senders. If an entry with a line has twice the senders of another, and each gets half as much, the owner
asks that other to rest for half of each second, and then for up to seven eighths. An entry rests if two owners ask. Quiet senders still pass there. An owner stops asking for 10 s once the rests have cost more letters than the others brought.

These are of a cell that carries 350 a second, in four to eight seeds each:

| Design | Late by over 2 s, of 900 in 8 s | Of 2,700 in 20 s | Moved beside a relay that feigns a line |
| --- | ---: | ---: | ---: |
| Two rests a second, of up to three quarters in all | 0 to 95 | 400 to 624 | all |
| One rest, ended below 70% of the best second | 0 to 16 | 0 to 957 | 85 to 98% |
| One rest, shortened below 80% of it | 0 | 0 to 125 | 67 to 85% |
| One rest, with no check | not run | not run | 205 to 255 a second |
| **One rest, ended when it costs more than it helps** | 0 | 0 to 53 | 291 to 336 a second, or 81 to 96% |

**Wrong guess.** That the quiet senders' relay lacked turns at the other owners. It was itself the slowest owner, and its senders' receipts waited behind the busy senders' letters. So the cell must slow to its
pace: in such an overload it moves about a tenth less than before. Short rests did nothing, since an entry then sent a whole window at once.

This has run only in the simulation.

**Tests.** `TestQuietSendersWhoShareOneRelayDoNotWaitForBusyOnesAtTheOthers` and `TestARelayThatFeignsALineCannotIdleItsCell`.

**A second fix.** The cost of the rests was judged against the overload's best second, which was often one in which the senders had not got up to speed: 135 letters, where the cell could take 390.
A liar then kept the cell at two thirds, in two seeds of eight. Now the fourth second of rests, and every twentieth after it, has none. Beside the liar 257 to 324 move in a second, where it was 212 to 303.
In one seed of sixteen, 10 quiet senders' texts of 900 were then late, where the test allows 9.
