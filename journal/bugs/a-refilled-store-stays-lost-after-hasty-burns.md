# A refilled store stayed "lost" after hasty burns

**Found by** the storm `Moving`, at seed 42000692 of commit 93be3169.

**How it showed.** A cell had a burn and settled. Then came a second burn, a lost disk and a third burn, with no wait between them. Both burned relays handed over, and no mail was lost. But the cell was never called safe to burn again, since one relay went on reporting its lost store.

**Cause.** That relay must know that the cell had settled after the first burn, on the word of two. It was cut off during one hand-over, so it heard that from only one burned relay.
A cellmate had heard both, and said that the later burns were mended. `mendedByLastWords` counted a cellmate only if it named the first.

**Fix.** A cellmate's word on a later removal of the cell counts too. If it is honest, nothing is left with the relays that went before. If it lies, the burned relay's word is true, as it had to be before. The seed passes at its commit with that change.

**Cost.** None.

**Test.** `TestALostStoreIsMadeGoodThoughItMissedOneOfTwoHandOvers`.
