# The old letters that had the first turns were shed

**How it showed.** Over 2,300 converted letters of a sender's two stores stood still for 55 s. The earlier store's then came last, marked `late`.

**Cause.** Relays push by date, and the later store's clock was behind, so the letters with the first turns come last. A phone that holds 2,048 sheds
the latest, and asks for them only when half are gone. The test passed only if those few happened to come between two sheddings.

**Fix.** The latest converted letters are spared, up to a quarter of a way's. That alone failed 3 seeds of 6: shedding from the middle
had the owners asked about every letter again. A letter with a turn does not go by their lists, so it now keeps its replies. None of 16 seeds fails.

**Again (K21).** A reading said that a push of over 55 s would still outlast the wait. A run showed that 500 letters are enough on 30 kbit/s. Each converted letter that comes now earns
the wait for a given turn its time at 1 kbit/s. The cost is that a liar with the sender's key can prolong that one wait while it keeps that pace. `TestOldLettersWaitForTheirTurnThroughALongPush` holds it.

**Test.** `TestMoreOldLettersThanAPhoneHoldsWaitForTheirTurn`, whose lost store now has 320 more letters. Without the fix it fails 2 seeds of 4.
