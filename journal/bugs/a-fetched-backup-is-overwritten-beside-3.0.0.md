# A fetched backup is overwritten beside 3.0.0

**Who found it.** An independent test of the fixes to stores.

**Promise.** `backup` keeps the earlier backup unless the device has lost nothing since, and an older folder that was put back counts as a loss (`devices.md`, Backups).

**How it shows.** Release 3.0.0 still runs a device whose old disk image was put back. Its last backup is then copied back from a server, with plain `cp`.
The next `backup` replaces that file, and the mail that only it had.

**Cause.** `keepEarlier` [takes the file's date](backups-pile-up-beside-a-running-3.0.0.md) for the time at which the backup was made. `wholeSince` does not heed `restored` or `copied` in the status either.

**Script.** `cases/bug-ops-a-fetched-backup-is-overwritten-beside-3.0.0`.

**Fix.** The command notes beside the socket which run made which file, by their exact times and sizes. It vouches for no other file.

**Test.** Only the script, since it takes the real 3.0.0.
