# Backups of a read-only folder pile up

`cases/bug-ops-backups-of-a-read-only-folder-pile-up` shows it.

**Who found it.** An independent test of backups.

**How it shows.** Each `backup` of a sound folder on a read-only disk says that the device may have lost mail, and
keeps one more whole copy as `.kept-N`.

**Cause.** `NameCopy` in `platform/kv/sqlitekv/copies.go` cannot store its id there, so no backup covers the one before
it.

**Fix.** A backup also replaces one whose files of mail have the same checksums. That costs nothing.

**Test.** `TestBackupsOfAReadOnlyFolderReplaceEachOther`.
