# A restored recipient takes mail from its gap again, if that was in two segments (open)

Covers mail-restored-recipient-retakes-moved-mail.

**Who found it.** An independent test of restores, on the real programs.

**How it showed.** A device took texts, was restored from before them, and reported the gap. They then came again, under their old ids. Their sender had been salvaged, or restored from before a cancel or a replacement
that gave them a new segment. Nothing is lost, and the restored inbox has each once.

**Cause.** A device knows such a repeat by its id, and the table of ids went back with its store. A jump passes over the runs that a header lists, and the copy comes in another run.

**Why it is open.** No fix was built. Each way ends in dropping a letter unread, so a mistake would lose mail that is now only repeated.

| Way | What stops it |
| --- | --- |
| The recipient passes over the runs in a cancel's note | Those hold the cancelled text too, which a restored sender owes again. It would be shown as delivered, and never arrive. |
| The same after a salvage | The header that names the old runs comes after the repeats, and does not say which of the new letters they are. |
| The sender makes a recount for a key that still has its name | Owners show headers, with their proof, only for ended keys. Every restored sender would also wait for two owners before it wrote to anyone. |

**Test.** `TestKnownARestoredRecipientTakesNoMovedTextFromItsGap` in `internal/endpoint`.
