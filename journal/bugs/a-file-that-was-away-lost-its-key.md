# A file that was away for a moment lost its key (N35)

**Cause.** When a file of `mail.bulk` was missing, the store deleted its row, which has the only key to it. The shelf also set the attachment back to nothing.

**Fix.** A file that is missing or cut short reads as absent and is reported, but its row stays, through a repair too. A start that can read the file takes it out of the report,
and the shelf calls a blob whole again once it has every page. The row goes when the report is forgotten, a week after the last damage, so that no key stays for good
beside a message that nobody can see or delete.

**Dropped.** Stopping until the file is back, as for the whole folder: one file that is really lost would then stop all mail.

**Left.** Mail that waits to be sent is kept in two files. If both are away, the repair still gives it up, and shows it as `abandoned`.

**Tests.** `away_test.go` in `sqlitekv`, and `TestMailWhoseFilesWereAwayIsWholeOnceTheyAreBack` in `device`.
