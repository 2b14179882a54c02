# `adopt --from` writes to a backup of 1.0.0

Open. `cases/bug-ops-adopt-writes-to-an-old-desks-backup` shows it.

**Who found it.** An independent test of the desk.

**How it shows.** With a write-protected backup of a desk of release 1.0.0, `adopt --from` fails, while every device is
cut off. A backup that takes writes is converted in place.

**Cause.** `ReadBackup` in `operator/desk/adopt.go` opens the ledger through `openLedger`, which converts the first
format on disk.
