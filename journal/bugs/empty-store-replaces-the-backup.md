# The backup of an emptied store replaces the good one

`cases/bug-ops-empty-store-replaces-the-backup` shows it.

**Who found it.** An independent test of backups.

**How it shows.** `mail.db` is lost, and the user joins again with the same pass, as the error advises. The next
`backup` exits with 0, and replaces the only copy of her mail with a backup of the empty store.

**Cause.** `checkEarlier` in `cmd/driftwood/backup.go` compares only the marks, which follow from the folder's key. The
new store reports no damage, and nothing says that it does not continue the store in the earlier backup.

**Fix.** [A backup replaces only one that its store continues](a-backup-replaced-the-only-copy.md), which has the test and the cost.
