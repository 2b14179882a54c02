# The old letters that had the first turns were shed

**How it showed.** Over 2,300 converted letters of a sender's two stores stood still for 55 s. The earlier store's then came last, marked `late`.

**Cause.** Relays push by date, and the later store's clock was behind, so the letters with the first turns come last. A phone that holds 2,048 sheds
the latest, and asks for them only when half are gone. The test passed only if those few happened to come between two sheddings.

**Fix.** The latest converted letters are spared, up to a quarter of a way's. That alone failed 3 seeds of 6: shedding from the middle
had the owners asked about every letter again. A letter with a turn does not go by their lists, so it now keeps its replies. None of 16 seeds fails.

**Left.** Relays push about 80 such letters a second. Behind many more of them the wait can still run out, and what is overtaken is then marked `late`. We did not run that.

**Test.** `TestMoreOldLettersThanAPhoneHoldsWaitForTheirTurn`, whose lost store now has 320 more letters. Without the fix it fails 2 seeds of 4.
