# A long text leaves by stick for relays that cannot take it

Open. It needs relays of 3.0.0, and a phone of 3.0.0 does not have it.

**Who found it.** An independent test of camps and bridges.

**How it shows.** A text of 600 kB does not cross, shows no reason, and cannot be cancelled. Later mail waits behind it until `cancel --give-up`. One of 2 MB says that it goes in parts, and does not move.

**Cause.** Those relays ignore a `Stage` of over 512 KiB in a pouch. The phone does not notice that, and `addBody` packs the letter with any text that fits.

**Script.** `cases/bug-ways-long-text-leaves-for-relays-that-cannot-take-it`.
