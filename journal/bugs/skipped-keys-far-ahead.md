# A sender could leave keys on a phone that never went

**How it showed.** In [a review](../review-of-the-new-constructions.md), before any release.

**Cause.** Each protected letter leaves a row of skipped keys, of a kilobyte or so. A row was pruned once its ticks were old, but the sender picks the tick. With one
that is centuries ahead, the row stayed for good, even after that sender's revocation. A repeat of one id will do, so the user saw nothing that she could delete.

**Fix.** Rows that were skipped before the 32 counted days also go if they lie wholly more than 32 days ahead. Only a sender whose clock was that far out can need one,
and only after a restore. It is then refused, and seals again. A row that begins nearer is kept whole, since a restored sender goes on in it.

**Not chosen.** Refusing such a letter at once would bound the rows sooner, but would rest saved mail on the recipient's clock.

**Test.** `TestKeysThatWereSkippedFarAheadArePrunedToo`.
