# A backup replaced the only copy of some mail (OP4)

**Who found it.** An independent test of the operator's tools. A later one found [the same with an emptied store](empty-store-replaces-the-backup.md).

**How it showed.** After a bad sector had cost a device some mail, the nightly `backup` overwrote the file that still had it, and exited with 0.

**Cause.** `backup` failed only if its own pass found new damage. No news was taken for "nothing is lost", and on a nearly full disk it read nothing.

**Fix.** Each backup has a random id. The store lists the ids of its last 256 backups, in the row that reports damage, and any loss or repair empties that list.
A backup carries the list, and replaces only a file whose id is on it. Any other is kept as `NAME.kept-N`. So a store that was emptied, or put back from before the
earlier backup, keeps that backup too. A full disk is read without a repair.

**Dropped.** A mark that a backup had been refused for this damage: it puts the loss off by a night, and knows nothing of an emptied store.

**Cost.** The first backup over one of 3.0.0 or earlier keeps that file. A damaged store on a full disk keeps one more file at each backup.

**Test.** `TestABackupReplacesAnEarlierOneOnlyIfNothingWasLostSince`.
