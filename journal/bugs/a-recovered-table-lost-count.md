# A recovered table took its rows for everyone

U1, U2, U12. Found by an independent test of a fortnight's use.

**How it showed.** Each person who was added hid one who was missing (U1). A stand-down exited with 0 and missed everyone without a row (U2). People who were added got the first 120 bytes of an order (U12).

**Cause.** The unknown were the number asked less the rows, whoever those were. Closing told the rows once. The start of the question stood for all of it.

**Fix.** Notes carry a census: a count, and a 16-bit sum of the names. A row that is added to an incomplete table ends nobody's being unknown until the sum fits, or her phone shows that it had the call before. A row that comes after the close is told of it, `remind` takes the list after the close, and `close` exits with 4 until then. Adding people needs the whole question, and a cut one says so to whoever gets it again.

A full hash of the list was rejected, since a seized phone could then name the others on a short list. A flag for "new to me" would not come back from phones of 3.0.0, so the mark is a millisecond in the header, which they repeat.

**Cost.** About five bytes in each note. Phones of 3.0.0 keep no sum, so a table that is recovered from those alone waits for each missing phone's word. Someone who has a new phone too can be counted twice, if the list has also changed. A restored caller that adds more people than its lost store had, before any phone has replied, could still miss those: see `a-standby-added-people-and-lost-count.md`.

**Tests.** `TestANewcomerStandsForNobodyWhoIsMissing`, `TestTheEndReachesThoseWhoHadNoRow`, `TestAStandDownFailsUntilEveryoneIsKnown`, `TestNobodyIsAddedWithHalfAQuestion`.
