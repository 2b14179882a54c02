# A long round trip kept a revoked phone `safe`

**How it showed.** With 20 people on an idle link of 2 Mbit/s, a revoked phone's row changed after 55 s at a round trip of 0.6 s, and after 485 s at 1.2 s. Nothing showed that the row was old.

**Cause.** The caller's watch halved any batch of look-ups that took over a second, and rested for 20 times as long. It took latency for load, and ended at one name for each rest.

**Fix.** A batch now costs the time of its bytes: their size over the link's measured rate, kept between the batch's own time less a retry timeout and its time less a round trip.
Each round begins with the `safe` rows. Each answer of two relays is stored as that name's confirmation, which a camp already keeps, and every table shows its time.

Names checked in ten minutes, and their share of the link, in the simulation with 40 people:

| Link | Before | After |
| --- | ---: | ---: |
| 2 kbit/s, 1 s | 9 (7%) | 9 (7%) |
| 12 kbit/s, 0.5 s | 35 (4%) | 86 (10%) |
| 30 kbit/s, 2 s | 11 (0.5%) | 114 (5%) |
| 100 kbit/s, 0.7 s | 60 (0.8%) | 301 (4%) |
| 2 Mbit/s, 1.5 s | 16 | 480 |
| 8 Mbit/s, 60 ms | 800 | 880 |

**What failed.** The measured rate alone is only a floor on a long link: it read 56 kbit/s for 2 Mbit/s. Taking off the round trip on every link let look-ups have 10% of 4 kbit/s, because there
the round trip is itself mostly bytes. So a thin link still pays for the whole time. A time for each round, in place of one for each name, would have vouched for names that had no answer.

**Cost.** A small row for each name that is checked, and up to a tenth of a link that is just too fast to count as thin.

**Tests.** `TestALongRoundTripDoesNotKeepARevokedPhoneSafe`, `TestOnAThinLinkTheSafeAreCheckedFirstAndTheLinkIsLeftToMail`, `TestARowIsCheckedOnlyWhenRelaysAnswer`.
