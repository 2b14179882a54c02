# A file that was away for a moment lost its key (N35)

**Cause.** When a file of `mail.bulk` was missing, the store deleted its row, which has the only key to it. The shelf also set the attachment back to nothing.

**Fix.** A file that is missing or cut short reads as absent and is reported, but its row stays, through a repair too. A start that can read the file takes it out of the report,
and the shelf calls a blob whole again once it has every page. The row goes when the report is forgotten, a week after the last damage, so that no key stays for good
beside a message that nobody can see or delete.

**Dropped.** Stopping until the file is back, as for the whole folder: one file that is really lost would then stop all mail.

**Erasing.** The first fix let such a message outlive its timer and every kind of deletion, since a row that read as absent was not erased. It came back with its file, for good.
The row is now erased unread.

**Outgoing mail** is kept in two files. With both away, as beneath an empty mount point, it was `abandoned` within milliseconds. It now stays `queued`, with that reason, for as
long as the store has its rows. The shelf is told of returned files before any upload starts.

**Left.** A long text holds up later mail to its recipient, which may be a call for help. So it is still `abandoned` once a message that could go waits behind it. Rows that the device cannot
do without, such as a draft or an unsent text of over 32 KiB, are given up by the repair if both their files are away, and the device warns of that.

**Tests.** `away_test.go` in `sqlitekv`, and `damage_test.go` and `abandoned_test.go` in `device`.

**Open.** The abandoned long text is a known issue in the README: it should follow the later mail once its files are back.
`TestKnownALongTextThatLaterMailHasPassedLeavesOnceItsFilesAreBack` in `device` shows it.
