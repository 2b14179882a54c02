# A short outage put a roll call's checks off for minutes

**Who found it.** An independent check of the record: `FAULTS=all cases/load`, seed 950106. The caller's cell lost power twice. A person who had called for help then got a new phone, and 100 s later had not been asked again.

**Cause.** A batch of look-ups that nobody answered counted as three seconds of a busy link, and so earned the longest rest, a minute. Those rests add up.
That record does not show the rests, so this cause is inferred. In the simulation, 8 s without answers kept a revoked phone `safe` for 71 s.

**Fix.** After a batch with no answer at all, the rest is at most 10 s, unless the link is known to be thin. The row then changes after 21 s.

**Cost.** On a link that has just turned thin, one name is looked up every 13 s until that is measured. `TestChecksDoNotHoldUpACallForHelpWhenTheLinkTurnsThin` still passes.

**Test.** `TestAShortOutageOfTheRelaysDoesNotPutTheChecksOff`.
