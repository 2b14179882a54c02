# Idle lenders hide the one with an uplink

**Who found it.** An independent test of camps, with `cases/bug-ways-idle-lenders-hide-the-one-with-an-uplink`.

**The promise.** With a lender in the camp, the others need do nothing, and their mail is `saved` as usual (LEND-1).

**How it showed.** Four members had agreed to lend, and had no signal. A fifth then came with a working uplink. Another member heard all five, and her text was still `queued` after three minutes.

**Cause.** `Loans.setTaken` passes on only the four oldest loans, and one that fails never makes way. A lender grants a loan whether or not it has an uplink, or any of its cap left.

**Fix.** The limit is gone. The ways try every lender in turn, and keep the one that works in front.

**Cost.** Each lender that hangs adds about 3 s to the first search.

**Test.** `TestLendersWithoutAnUplinkHideNoneThatHasOne`.
