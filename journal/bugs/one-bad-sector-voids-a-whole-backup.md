# One bad sector makes a whole backup useless

`cases/bug-ops-one-bad-sector-voids-a-whole-backup` shows it.

**Who found it.** An independent test of backups.

**How it shows.** A sector at the start of any photo in a backup goes bad. `restore` then refuses the whole file,
though the keys and `mail.db` are sound. A bad sector within a photo costs only that photo.

**Cause.** `restoreMail` in `app/devicedir/backup.go` excuses `zip.ErrChecksum` alone, and not a damaged local header.
The keys and the zip directory are each there once, so a bad last page has the same effect.

**Fix.** A file of `mail.bulk` whose header is damaged counts as a damaged file, and costs only its own mail. That costs nothing else.

**Left.** A backup whose keys or directory are damaged is still refused, and says so.

**Test.** `TestADamagedHeaderInABackupCostsOnlyItsFile`.
