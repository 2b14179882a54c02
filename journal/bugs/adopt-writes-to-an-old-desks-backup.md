# `adopt --from` writes to a backup of 1.0.0

`cases/bug-ops-adopt-writes-to-an-old-desks-backup` showed it.

**Who found it.** An independent test of the desk.

**How it showed.** With a write-protected backup of a desk of release 1.0.0, `adopt --from` fails, while every device is
cut off. A backup that takes writes is converted in place.

**Cause.** `ReadBackup` in `operator/desk/adopt.go` opens the ledger through `openLedger`, which converts the first
format on disk.

**Fix.** `adopt` converts a temporary copy of such a ledger.

**Cost.** Room for two copies in the temporary folder.

**Test.** `TestADesksBackupIsOnlyRead`.
