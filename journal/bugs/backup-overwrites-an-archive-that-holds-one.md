# A backup overwrites an archive that holds one

**Who found it.** An independent test of backups.

**How it shows.** `backup --out office.tar` replaces a tar file that has an earlier backup among other files. Release 3.0.0 does the same.

**Cause.** `ReadBackup` finds a backup anywhere within a file, and the command takes that to mean that the file is nothing else.

**Script.** `cases/bug-ops-backup-overwrites-an-archive-that-holds-one`.

**Fix.** A file is a backup only if it begins with its first entry.

**Test.** `TestAnArchiveThatHoldsABackupIsNone`.
