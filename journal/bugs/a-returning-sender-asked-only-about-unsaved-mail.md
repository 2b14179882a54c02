# A returning sender asked only about its unsaved mail

**Cause.** If its last letters were not yet stored as saved, its first offer named only those. Their receipts began a new wait, so it learnt of
the deliveries before them only at the next poll: after 4.8 s, on a link that needs under one.

**Fix.** The first offer after a start also names the first and the last letter that an earlier run had saved.

**Test.** `TestAReturningSenderSoonLearnsOfManyDeliveries` in `endpoint`, on its fastest link.
