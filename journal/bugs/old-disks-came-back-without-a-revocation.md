# Old disks came back without a revocation, and said nothing

Release 4.0.0 has this fault.

**Who found it.** A script of the lead from `Harsh` 79001062, in which a desk's adoptions were lost. That seed itself can no longer be played.

**How it showed.** All three relays of the only cell run on new disks. The desk refills them, and then revokes a phone. The old disks are put back, and the new ones are taken away unmerged.
The relays logged that the missing store was back, and served the revoked phone. `status` showed nothing.

**Cause.** A store that returns counts as whole unless the one that stood in for it was holding mail. Records were not counted.

**Fix.** A store that stands in also notes that it has taken newly published records: from a desk, or from anyone once its refill is over. The old store then counts as lost when it returns alone.
It delivers nothing until other relays vouch, or `status` has named `republish` and that has run, or the other store is merged.

**A first try** counted only what came from a desk. One relay of the three had each record from a cellmate first, and then vouched for the other two.

**Test.** `TestTheOnlyCellAsksForTheDeskWhenAllItsOldDisksComeBackUnmerged`.
