# A standby that added people forgot those whom its lost store had added

Found by a review of the fixes to roll calls.

**How it showed.** The first laptop added one person after the backup. The standby added two before any phone had replied, and nobody was `unknown`.

**Cause.** The standby's census grew past the lost one, and both ends keep only the larger.

**Fix.** A restored caller's census stays as it is until one of its witnesses has replied. A first try took any note for a reply, also one that was written before she heard of the addition. People who are added meanwhile are asked at once, and counted then.

**Cost.** A few flags. Phones of 3.0.0 mark no replies, so any note of theirs ends the wait.

**Test.** `TestThoseWhomAStandbyAddsHideNobodyWhomItsLostStoreAdded`.
