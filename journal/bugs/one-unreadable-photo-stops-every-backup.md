# One unreadable photo stops every backup

**Who found it.** An independent test of a device's folder.

**How it shows.** A received photo has a sector that cannot be read. The first `backup` fails with its warning, as it should. Each later one fails too, with "unexpected EOF". Release 3.0.0 succeeds at the second try.

**Cause.** An unreadable file now [keeps its row](short-outage-of-a-card-erases-mail.md), and so stays in `mail.bulk`. `Snapshot` in `kv/sqlitekv/snapshot.go` stops at the first file that it cannot read.

**Script.** `cases/bug-ops-one-unreadable-photo-stops-every-backup`.

**Fix.** A backup copies a bad sector of such a file as zeros. If the store had not known of it, the earlier backup is kept.

**Test.** `TestAFileThatCannotBeReadForALongWhileKeepsItsRow`.
