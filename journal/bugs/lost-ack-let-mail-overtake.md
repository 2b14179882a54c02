# A lost store's ack let later mail overtake earlier

**How it showed.** In Random 3035479 a restored phone held a chain of letters whose first waited for the owners. A liar showed the lost store's ack of one in the middle, and the next was taken at once.

**Cause.** A letter was in turn once the one that it names was known, however that had become so.

**Fix.** A held letter whose predecessor becomes known by a lost store's ack counts as `behind`, and waits for earlier mail.

**Test.** `TestALostStoresAckLetsNoLetterOvertakeThoseBeforeIt` in `internal/endpoint/inbox`.
