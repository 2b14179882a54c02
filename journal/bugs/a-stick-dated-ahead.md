# A stick that was dated ahead shut out every later reply

**How it showed.** In [a review](../review-of-the-new-constructions.md), before any release. After one swap with an altered file, honest trips brought a camp no mail.

**Cause.** A courier kept whichever replies bore the later time, and that time is outside any seal. It drops replies only once a member has taken two. So one junk
reply, dated next year, stayed for as long as its member kept handing in pouches. A wrong clock in town could do the same.

**Fix.** A time on a stick counts as no later than the swap.

**Test.** `TestPouchRepliesDatedAheadShutOutNoLaterOnes`.
