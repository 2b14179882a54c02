# A long text was overtaken at a new phone

Rows WAY3. Found by an independent test of camps and bridges, in 3.0.0.

**How it showed.** A new phone showed reports 1 and 3, a gap, and then report 2 as late.

**Cause.** A body counted as carried once any pouch with it had had replies, even under an earlier sealing.

**Fix.** A body is owed until relays have shown receipts for the letter's present sealing.

**Cost.** A body rides again after a new sealing.

**Test.** `TestLongTextsFromACampReachANewPhoneInOrder`.
