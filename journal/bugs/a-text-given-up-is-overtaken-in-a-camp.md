# In a camp, later mail overtakes a text that was given up

Open.

**Who found it.** The simulation: `Journeys` 51010610 at 34373b38.

**The promise.** B2, and `devices.md`: the recipient stops waiting for a text that was given up, "unless a relay has all of it".

**How it shows.** A long text was given up, but all of it reached the relays. Its body took a second trip of the stick. Later mail went ahead, and the text came marked `late`. Nothing is lost.

**Cause.** Later mail does not name such a text, and so waits for its body only as long as for any earlier mail. That wait runs out between two trips.

**Not tried yet.** A first pouch shows nothing about the body. So to keep the order, every text that is given up would cost later mail a trip.
The checks were made to allow it instead (adbb7657), and [a review](../review-of-changed-checks-4.0.0.md) undid that.

**Test.** `TestKnownATextThatWasGivenUpKeepsItsPlaceIfTheRelaysHaveIt`.
