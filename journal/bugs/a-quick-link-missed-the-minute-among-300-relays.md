# A link that seemed quick missed the minute among 300 relays

**How it showed.** Two rows of the threat model's table failed at 100 kbit/s (`Of300`, seed 201 at d4eb45fc). In the three other runs that we traced the device
rated that link at under half its speed, and was in time. Here it rated it a third too high.

| Cause | Fix |
| --- | --- |
| A search has 128 sockets, and closed the oldest for each datagram. At that rate each lasted about 1.3 s. The honest relay was asked five times, and no answer was read. | An answer frees its socket, and an unanswered one stays for 2.5 s. |
| The first pass ran from 36 to 42 s whatever the roster's size. Three repeats take 18 s more. | It is 20 ms sooner for each relay over 64. So among 300 a late roll is awaited for 31 s, and no longer 36. |
| The next routine pass went before the last relays' repeats. | Repeats go first. |

With the first fix and the earlier start, that seed takes 39 s among liars, and 54 s with three datagrams lost. The latter also needs
a quick link to repeat four times though no relay answers, which it did not at that commit.

**Tests.** `TestAQuickLinkClosesNoSocketBeforeItsAnswerCanCome` and `TestEachOf300RelaysIsAskedFourTimesWithinTheMinute`.
