# Beside relays of 3.0.0, a camp's backlog leaves one text a trip

Fixed. A phone of 3.0.0 does not have it.

**Who found it.** An independent test of [receipts for each letter](receipts-for-later-letters-saved-an-earlier-one.md).

**How it shows.** A member has more texts for one name than a pouch holds, and that recipient is away. After four trips the relays have 285 of 321 texts. Two trips should do.

**Cause.** A relay of 3.0.0 puts only the last receipt for each name in its reply, and `CoveredByCarried` now notes only that letter as being at the relays.
`addLetters` takes all the others for new, so they fill the next pouch too.

**Fix.** The letters before one that is at the relays are packed last, as repeats. They are still not shown as being there.

**Test.** `TestLettersBeforeOneThatAPouchHasPostedDoNotFillTheNext`.

**Script.** `cases/bug-ways-backlog-leaves-one-text-a-trip-beside-old-relays`.
