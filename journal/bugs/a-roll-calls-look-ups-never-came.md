# A roll call's look-ups never came round

CLI2, CLI3. Found by an independent test of the clients.

**How it showed.** A phone that ran only in short wakes never told the dispatcher's new phone of its call for help (CLI2). Names with no device kept a revoked phone `safe` for 80 s each (CLI3).

**Cause.** The watch's timer and its place in the list were in memory, and began again at each start and each lost link. A batch waited for every name's last try.

**Fix.** The place, the width and the rest are stored, and the rest runs by the wall clock. `SyncUntil` waits for a batch that is due. Names that never had a device are passed over, and a name that gets no answer holds up its batch for about three seconds.

**Cost.** One small write for each batch.

**Tests.** `TestShortWakesTakeACallForHelpToTheCallersNewPhone`, `TestShortWakesReachTheEndOfTheList`, `TestNamesWithoutPhonesHideNoRevocation`.
