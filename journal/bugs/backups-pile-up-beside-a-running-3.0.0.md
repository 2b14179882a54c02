# Backups pile up beside a running 3.0.0

**Who found it.** An independent test of backups and upgrades.

**The promise.** `backup` replaces the earlier backup unless the device has lost something. The changelog says that it keeps one of 3.0.0 once.

**How it shows.** The new program is installed, and the device's service has not been restarted. Each backup then keeps the one before as another `NAME.kept-N`, and says that the device
may have lost mail. A timer would fill the disk with them, and they keep mail that was deleted since.

**Cause.** The running 3.0.0 writes the file, and gives it no `lineage`. So `Backup.covers` is false whenever the mail has changed.

**Script.** `cases/bug-ops-backups-pile-up-beside-a-running-3.0.0`.

**Fix.** The command looks for other evidence that nothing was lost. The same run of the program must have made the earlier backup, which is under six days old. It must report no damage, and have had the room without which it looks for none.

**Cost.** Such a device still keeps one more file after each restart, and at each backup on a full disk.

**Test.** `TestABackupWithoutALineageReplacesOnlyOneSinceWhichNothingWasLost`.
