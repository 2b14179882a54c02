# A false long roster cost the device its honest path

**Who found it.** A run of `TestASourceThatLiesDoesNotKeepALongRosterFromADevice` with two home relays that send junk: one seed of 36 missed the minute.

**Cause.** The second relay's welcome waited in the link's queue behind the first one's 13 kB. The device gave that path up as silent, and still held new dials back for a roster that had already proved false.

**Fix.** A path is not given up while the source's bytes are coming, for 30 s at most. Dials are free again as soon as the source's roster has come.
At 10 kbit/s a start beside one such liar takes 28 s at worst, and took 39. Beside two it takes up to 54 s, since three copies take 31 s of the link.

**Test.** That test, which now has two such liars.
