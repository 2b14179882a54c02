# Mail was called saved behind a lost body

**Who found it.** `Harsh` 5920002, near c2b68a9c.

**How it showed.** A cell lost all three disks. Texts that were written afterwards became `saved`, their sender was destroyed, and they never arrived.

**Cause.** The sender uploaded its saved letters again at once, but would have offered a long text's body only at its next poll. The recipient waited for that body, and the new mail behind it.
A body was doubted after a start or a change of owners, but not when the same owners said that they lacked its letter.

**Fix.** It is doubted then too, so later mail waits for its new receipts. That costs one offer.

**Test.** `TestNothingIsSavedBehindABodyWhoseOwnersHaveLostItsLetter`.
