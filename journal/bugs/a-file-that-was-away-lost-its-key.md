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

**A long text** holds up later mail to its recipient, which may be a call for help. At first it was still `abandoned` once such mail waited. It is now set aside: it leaves
its queue, and a start that finds its files puts it back and seals again what follows it. Its time of writing shows the recipient that it is late.

**Rows that are kept twice** were given up by the repair if both their files were away. A draft or an unsent text now reads as absent and stays, as received mail does.
Other such rows of under 32 KiB, such as the texts of a burst of waiting mail, no longer go to a shared file at all. Any other of 32 KiB or more still goes with the repair.

**Tests.** `away_test.go` in `sqlitekv`, and `damage_test.go` and `abandoned_test.go` in `device`.
