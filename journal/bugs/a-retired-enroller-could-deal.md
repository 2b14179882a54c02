# A retired enroller could still deal bridges

**How it showed.** In [a review](../review-of-the-new-constructions.md), before any release.

**Cause.** A device took a deal from any enroller in its roster. A retired key is listed only to prove old cards. Yet whoever found one could give any
device bridges of his own, with `only` and the highest serial.

**Fix.** Only an active enroller's deal is taken. The serial of a deal that is already held counts until its enroller is removed, or an older one could be replayed over it.

**Test.** `TestARetiredEnrollerDealsNoMore`.
