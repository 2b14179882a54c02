# One bad page cost the key of an overtaken letter

**Found** when forward secrecy was built, before any release.

**Cause.** Skipped keys were stored once, since twice would take over 8 MB. A saved letter that a later one had overtaken was then refused, and lost if its sender was gone.

**Fix.** The recipient nearly always knows when a letter overtakes: it is `behind`, or follows mail that is unknown or passed over. The keys that such a letter skips are stored twice.

**What is left.** A letter of which nothing was known then: another copy of the sender had yet to upload it, a lying lead hid it, or a restored sender wrote it later under an earlier tick. Its key is kept once, as the inbox will keep its text.

**Test.** `TestTheKeyOfAnOvertakenLetterOutlastsABadPage`.
