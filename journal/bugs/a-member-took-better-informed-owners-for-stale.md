# A camp's member ignored owners that knew more than it did

**Found** by `Harsh` 7710222 at 91b0b8a0. A name had several phones in a row. A copy of the sender had already delivered its mail to the last, of which the sender had not heard.
All its mail to that name then stayed `queued` for good.

**Cause.** In a camp a sender can hear of a key's end before the owners do. So it ignores a reply that has an ack without its key's card, unless that is the key that it takes
for the holder. But owners send no card for the true holder either, so it ignored all three.

**Fix.** Only the ack of a key that the sender knows to be gone shows that an owner is behind.

**Test.** `TestAMemberHeedsOwnersThatKnowOfALaterPhoneThanItDoes`.
