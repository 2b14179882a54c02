# A restored manager who had stepped down took any removal

Found by the random test of forged removals, on seed 840278.

**How it showed.** She was restored, and resigned before she had the present list. Any member could then make her phone drop people by a dismissed manager's signature.

**Cause.** A manager who dismisses someone by a restored list believes a member who shows that she was dismissed first. The test was only that she is no manager afterwards.

**Fix.** She must also be one before. It costs nothing.

**Test.** `TestARestoredManagerWhoHasSteppedDownTakesNoLateRemoval`.
