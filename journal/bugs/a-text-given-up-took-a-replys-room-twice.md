# A text that was given up took its room in a reply twice

**Who found it.** The simulation: `Journeys` 51040585 at f68f0da5.

**How it showed.** A saved text of 884 kB had not reached a camp after seven calm trips. Behind it was one of 437 kB that had been given up, and of which the relays had all.

**Cause.** Each reply brought the shorter text unasked. The member also asked for it, to learn whether the relays lacked it, so they put it in a second time. On every second trip that left no room for the longer one.

**Fix.** A reply brings no part of a text that it already brings whole (`fetchParts` in `relay/pouches`). The seed passes with that at its commit.

**Cost.** None.

**Test.** `TestATextThatWasGivenUpTakesItsRoomInAReplyOnlyOnce`.
