# A restore that was dated ahead never aged

**Who found it.** The simulation: `Harsh` 10 at 65d9a696, in which the devices did not come to rest.

**How it showed.** A phone was restored while it held a root thief's roster, dated 2100. After the succession it searched for its lost store's acks every 30 s: 108 times in 55 minutes, where three or four are due.

**Cause.** [The wait between searches](only-the-lost-store-knew-of-an-outage.md) is the age of the restore. A phone that lacks the relays' time dates the restore no earlier than its roster, so that age stayed below zero.

**Fix.** When the relays tell the time, a break that is dated later takes that time. The age's absolute value would not do: it would put off the second search for a day.

**Cost.** None.

**Test.** `TestAPhoneThatWasRestoredUnderAThiefsRosterSearchesEverMoreRarely`.
