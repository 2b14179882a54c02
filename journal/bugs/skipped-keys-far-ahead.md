# Keys at ticks far ahead were never pruned

**Found** in [a review](../review-of-the-new-constructions.md), before any release.

**Cause.** The sender picks the tick, and a row went only when its ticks were old. An honest phone in a camp, with a clock years ahead, also used up its grant that far for good.

**Fix.** Both ends have a horizon from the roster, which no clock can move. A sender uses no tick that lies 30 days past its roster's expiry. A recipient prunes what it skipped 32 connected days ago, if it
lies beyond the longest life of a roster and those 30 days. The review's attempt had only the second half, and so could lose an honest sender's mail. With default rosters a hostile row now lasts 124 days at most.

**Tests.** `TestKeysAtTicksThatNoHonestSenderUsesArePruned`, and `TestAClockThatIsFarAheadUsesUpNoTicks`. The second replaces a test of ticks that run out, which they no longer can. The model has no rosters, and so lacks this rule.
