# One bad sector makes a whole backup useless

`cases/bug-ops-one-bad-sector-voids-a-whole-backup` shows it.

**Who found it.** An independent test of backups.

**How it shows.** A sector at the start of any photo in a backup goes bad. `restore` then refuses the whole file,
though the keys and `mail.db` are sound. A bad sector within a photo costs only that photo.

**Cause.** `restoreMail` in `app/devicedir/backup.go` excuses `zip.ErrChecksum` alone, and not a damaged local header.
The keys and the zip directory are each there once, so a bad last page has the same effect.

**Fix.** `app/devicedir/archive.go` reads a backup itself. A damaged header costs nothing, a sector that cannot be read counts as damaged, and without a sound directory the file is searched for its entries.
A backup has its small files twice, 16 KiB apart. Both copies follow all the mail, so one that is cut short is still refused. So is one of which neither end can be read.

**Cost.** A backup is 16 KiB and one roster longer. One of 3.0.0 or earlier has its keys once.

**Tests.** `TestNoBadBlockVoidsABackup`, `TestABackupThatIsCutShortOrWhollyUnreadableIsRefused`, `TestADamagedHeaderInABackupCostsOnlyItsFile`.
