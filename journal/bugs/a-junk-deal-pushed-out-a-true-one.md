# A junk deal pushed out one that awaited its roster (K41)

**Found by** [a review](../review-of-the-new-constructions.md). The phone lost its new bridges, while the desk showed them as delivered.

**Cause.** There was one place for a deal whose enroller was not yet listed, and any device could fill it.

**Fix.** Each sender has a place of its own, for up to 64 senders (34 kB). So it now takes 64 enrolled phones, between a deal and its roster.

**Test.** `TestAJunkDealDoesNotPushOutOneThatAwaitsItsRoster`.
