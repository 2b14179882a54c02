# Mail for a lost phone with a void card went unreported

**Who found it.** `Harsh` 6610049 at 3a77827b, and 62000992 at b4cf4746.

**How it showed.** An enroller was disowned, a phone that it had enrolled was replaced, and the mailbox moved. The new phone reported no gap for the mail that had been saved for the lost one.

**Cause.** With its card void, no record said that the lost key had ever had the name, so its mail counted as mail for nobody. The old cell did not hand it on (62000992), or the new
one doubted it for ten minutes (6610049). Adoption signs such a key only a card with serial 0, which changed neither.

**Fix.** That card shows that there was such a phone. Its mailbox is then that of any lost phone: it is handed on, and listed to the replacement.

**Cost.** None.

**Left.** Until the key is adopted or ended, its mail is still nobody's. A phone that has already asked finds the gap at its next start, or within an hour.

**Test.** `TestMailForALostPhoneWithAVoidCardIsReported`. Both seeds pass at their commits with the same change.
