# Dates passed for proof of order (K6, K19)

**Who found it.** `Harsh` 41002924 (K6), and a reading of [an earlier fix](former-phones-mail-unmarked.md) (K19).

**How it showed.** A message came after a later one from the same name, with no mark. Its date was too high.

**Cause.** A message counted as in order unless its date was low.

**Fix.** One rule, in `inbox/place.go`. A place is proved if the letter names the last message that came in its turn, or if it follows a break and two owners that have all of the mailbox list nothing earlier.
Any other message is marked `late` if there is a sign of that, and otherwise `order_unknown`. A date in the future, on a letter that branches off and follows no break, is such a sign.

**Cost.** 17 more bytes for each correspondent. The first message of a store that went back unawares is marked, and so is the mail of two running copies whenever they alternate.

**A second fix.** Two letters that each followed a break were still sorted by their dates alone (`Harsh` 1799481428 at 17cefac5). And a letter that named a marked one passed for proved. [The rule](../order.md) now covers both.

**Tests.** `place_test.go` in `internal/endpoint/inbox`. The simulation forbids both new marks where no store was lost.
