# A lost cell left other cells' mail marked `order_unknown`

Release 3.0.0 has no such mark.

**Who found it.** An independent test of ["not yet" during moves](new-owners-said-none-for-not-yet.md).

**How it showed.** A cell is lost and written off, a later roster follows, and `status --check` passes. The first text of a restored or replaced sender is still marked,
though neither her mailbox nor the recipient's was ever in that cell.

**Cause.** `holdersSince` waits for every awaited relay for as long as the roster lists it, which is a roster's longest life. And one takeover stands for all of a relay's mailboxes. Relays never hear of a write-off.

**Fix.** A removed cell counts only for the names that it ranks above the owner's own cell, if that cell was there beside it.

**Cost.** None. The lost cell's own mailboxes still get the mark after a break, for as long as the roster lists its relays, since those may yet hand in mail.

**Test.** `TestALostCellMarksOnlyTheMailOfItsOwnMailboxes`.

**Script.** `cases/bug-core-lost-cell-marks-other-cells-mail`.
