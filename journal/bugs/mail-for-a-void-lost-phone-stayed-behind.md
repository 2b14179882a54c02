# Mail for a lost phone with a void card went unreported

**Who found it.** `Harsh` 6610049 at 3a77827b, and 62000992 at b4cf4746.

**How it showed.** An enroller was disowned, a phone that it had enrolled was replaced, and the mailbox moved. The new phone reported no gap for the mail that had been saved for the lost one.

**Cause.** With its card void, no record said that the lost key had ever had the name, so its mail counted as mail for nobody. The old cell did not hand it on (62000992), or the new
one doubted it for ten minutes (6610049). Adoption signs such a key only a card with serial 0, which changed neither.

**Fix.** That card shows that there was such a phone. Its mailbox is then that of any lost phone: it is handed on, and listed to the replacement.

**Cost.** None.

**Test.** `TestMailForALostPhoneWithAVoidCardIsReported`. Both seeds pass at their commits with the same change.

## The old relays were destroyed before the adoption

That fix left the mail nobody's until the key was adopted. In `Harsh` 69701255 at 3e734962 the cell was replaced first. Its relays handed nothing on, were called safe to destroy, and were destroyed.
So saved mail that the lost phone's backup could have opened was lost, with no gap. The manual says that it moves with its mailbox.

**Fix.** The void card is evidence enough, since any relay can check it and no sender can make one up. Such a mailbox is that of any lost phone at once.

**Cost.** Mail that was sent to a thief's key, under a disowned enroller's card, now moves too, and can give the true phone an `unsure` gap.

**Test.** `TestMailForALostPhoneWithAVoidCardOutlivesItsOwners`, which also requires that the verdict does not wait for the adoption.
