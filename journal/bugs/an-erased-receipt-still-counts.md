# An erased receipt still counts

**Who found it.** An independent test of the core.

**Promise.** B2, MAIL-2 and MAIL-3: `saved` means on two disks, by two receipts with no owner's restart between them.

**How it shows.** Relay a starts while b is down, and takes a letter alone. It loses its disk, and is refilled, and `status --check` passes.
Then b takes the letter alone, and the sender shows `saved`. The message is lost with the sender when b is burned.

**Cause.** `Stamps.Agree` in `protocol/proof` lets a zero agree with anything, because a relay that gives one "is not settled, so nothing is burned".
That holds only at the moment of the receipt. The sender keeps the receipt for as long as it runs. Claims use the same test.

**Script.** `cases/bug-mail-an-erased-receipt-still-counts`.

**Fix.** A zero agrees with nothing. Neither side's zero is safe, and nor are two: each has a history with a lost disk in between.
A relay now gives a stamp that equals none in place of a zero, which protects devices of 3.0.0 too.

**Cost.** Two owners that have not met since one of them started cannot save mail between them. If the third is down too, mail stays `queued` until they meet, and is still delivered.

**Test.** `TestNoReceiptPairsWithThatOfAnOwnerWhomItsRelayHasNotMet`. The lab's liar signed zeros, so it now works out true stamps, or its false receipts would have ceased to count.
