# A backup's text passed for new (K7, K18)

**Who found it.** `Harsh` 41000080 (K7), and a reading (K18). `bug-known-old-order-comes-again-as-new` and `bug-known-clock-that-is-set-hides-a-late-text` show them.

**How it showed.** An order from a restored backup came behind its correction, with no mark.

**Cause.** A message that was written without the relays' time got its time from the phone's clock, or got none and took the time of each sealing. Two copies of a store thus gave it different times.

**Fix.** `restore` gives each such message in the backup the earliest time that its place allows, since it was written before all that the lost store wrote later. The recipient takes a
letter that names the last message in its turn for in order, whatever its time.

**Cost.** A message that a restored phone writes offline is marked `late` if that phone is restored once more before it connects, and an earlier store had sent mail that it does not know.

**A failed attempt.** Leaving the phone's clock out altogether marked new mail from a folder that was put back by hand (`TestABreakDoesNotMoveTheTimeOfWriting`). Only the clock tells that from mail which was in the copy.

**A second fix.** So in such a folder the clock still counted, and a fast one hid the mark. Now a store that finds by itself that it went back says in those letters that no relay timed them.
A low time still makes one `late`, but a high one proves nothing, and gives `order_unknown`. Always `late` would be false for those that were written after the folder was put back. A recipient of 3.0.0 does call them `late`.

**Tests.** `TestABackupsTextIsMarkedThoughTheRelaysNeverTimedIt` and `TestATextInAFolderThatIsPutBackByHandIsMarked`.
