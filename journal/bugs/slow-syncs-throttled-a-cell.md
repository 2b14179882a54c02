# Slow syncs throttled a cell

Some runs on a shared disk had a p99 of seconds, with idle cores and no fault. We ran `bench/load` at 8,000 a second beside a program that timed its own syncs. With a worst sync of
9 ms the p99 was 89 ms, and with one of 186 ms it was 10.3 s. Three runs with the stores in memory gave 171 to 568 ms. The machine was very busy, so these only pointed the way.

**Cause.** An echo waited for its owner's sync, and a window shrinks while echoes take 30 ms longer than the quickest. So once two disks were slow, each entry relay admitted 32 requests
for each sync. That shortened nothing, since a sync takes about as long for one letter as for thousands. One slow disk never did this, because admission goes by two owners.

**Fix.** An echo waits for the disk only while 8 MiB are unsynced. Otherwise it measures the queue in front of the loop.

**Tests.** In `TestACellKeepsItsRateWhenAllItsSyncsGetSlow`, two seconds of mail at 2,000 a second left the cell 10.3 s behind, and now under 1 s. In
`TestOneSlowDiskCostsNoMoreThanOneDeadRelay` the p99 was 300 to 320 ms beside a slow disk and 300 beside a dead relay, before the fix. The fix has not been measured on real programs.
