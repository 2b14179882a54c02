# A restore takes a loose stick for damage

Release 3.0.0 fails, and can be repeated.

**Who found it.** An independent test of backups.

**How it shows.** The stick with a sound backup stops answering once `restore` has opened the file. The command calls the backup damaged, exits with 0, and makes a device that lacks some of its mail. A second `restore` is refused until `mail.db` is moved away.

**Cause.** `patchyFile.ReadAt` in `app/devicedir/archive.go` takes a failed read for a bad sector if either end of the file can be read. Both ends were just read, so the page cache answers. It is the same mistake as in [the short outage of a card](short-outage-of-a-card-erases-mail.md).

**Script.** `cases/bug-ops-restore-takes-a-loose-stick-for-damage`.

**Fix.** This came with [the fix for bad sectors](one-bad-sector-voids-a-whole-backup.md). On Linux the probes now bypass the cache, and a sector counts as bad only if it fails again between two probes that work.

**Test.** `TestAStickThatFailsForAMomentIsNotTakenForDamage`. Only the script has a real page cache.
