# In a camp, later mail overtakes a text that was given up

**Who found it.** The simulation: `Journeys` 51010610 at 34373b38.

**The promise.** B2, and `devices.md`: the recipient stops waiting for a text that was given up, "unless a relay has all of it".

**How it shows.** A long text was given up, but all of it reached the relays. Its body took a second trip of the stick. Later mail went ahead, and the text came marked `late`. Nothing is lost.

**Cause.** Later mail does not name such a text, and so waits for its body only as long as for any earlier mail. That wait runs out between two trips.

The same happened with no giving up: a restored sender's later mail cannot name its lost store's saved text either, and overtook any that was too long for one reply.

**Fix.** Each owner's reply names the blobs that it holds for the device's first 64 waiting claims, whether or not they fit. While two replies name an earlier text, later mail waits for it with no stopwatch (`followsSavedBody`).
Two are needed, or a liar could hold mail for good. That wait takes the place of the 55 s, the gap and the mark.

**Not chosen.** To wait until the owners say that they lack the body needs no change at the relays. But the first pouch cannot ask, so each text that is given up would cost later mail a trip.
The checks had once been made to allow the overtaking (adbb7657), and [a review](../review-of-changed-checks-4.0.0.md) undid that.

**Cost.** About 40 bytes in a reply for each waiting file. A text that only one relay has is not saved, and can still come `late`. So can one beside relays of 4.0.0.

**Tests.** `TestATextThatWasGivenUpKeepsItsPlaceIfTheRelaysHaveIt`, `TestASavedTextKeepsItsPlaceOverTripsThoughItsSenderIsRestored` and `TestATextThatWasGivenUpHoldsNoMailForATrip`.
