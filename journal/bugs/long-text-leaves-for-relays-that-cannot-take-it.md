# A long text leaves by stick for relays that cannot take it

It needs relays of 3.0.0, and a phone of 3.0.0 does not have it.

**Who found it.** An independent test of camps and bridges.

**How it shows.** A text of 600 kB does not cross, shows no reason, and cannot be cancelled. Later mail waits behind it until `cancel --give-up`. One of 2 MB says that it goes in parts, and does not move.

**Cause.** Those relays ignore a `Stage` of over 512 KiB in a pouch. The phone does not notice that, and `addBody` packs the letter with any text that fits.

**Script.** `cases/bug-ways-long-text-leaves-for-relays-that-cannot-take-it`.

**Fix.** The letter of a text of over 512 KiB is sealed only once two relays have said that they hold a part. Until then the text says why it waits, and can be cancelled.
Assuming new relays until a reply showed otherwise would have spared a trip, but by then the letter has left.

**Cost.** A text of 512 KiB to 1 MB takes two trips, not one. Beside relays of 3.0.0 it waits for a link or their upgrade, as it did in 3.0.0.

**Test.** `TestALongTextsLetterWaitsUntilRelaysHaveTakenAPart`.
