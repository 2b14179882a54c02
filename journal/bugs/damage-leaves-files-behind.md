# Damage left files that nobody could delete (K40)

**Who found it.** The project's own journal.

**How it showed.** Damage cost a received message its row. Its attachments stayed in `mail.bulk`, even once the whole inbox was deleted.

**Cause.** The shelf counts a file's holders, and only the lost row could release it.

**Fix.** While the store reports a loss, each deletion counts the holders afresh, and so does the end of that report (`endpoint/strayfiles.go`). A file's key is only in the rows that hold it,
so one that no row names can never be read. The count is put off while any message is only away. A file that is still to come is fetched, until its position is deleted or the report ends.

**Cost.** In the week after such a loss, a deletion reads both boxes once, in steps. Files that a loss under an earlier release left, and whose report has ended, go after the next loss.

**Weighed.** A second row for each message, with its files: it would not help a store that has no such rows yet.

**Tests.** `TestTheFilesOfALostMessageGoAndNoOthers`, `TestAMessageThatIsAwayForAMonthComesBackWithItsPhoto`.
