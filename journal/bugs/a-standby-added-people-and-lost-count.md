# A standby that added people forgot those whom its lost store had added

Found by a review of the fixes to roll calls.

**How it showed.** The first laptop added one person after the backup. The standby added two before any phone had replied, and nobody was `unknown`.

**Cause.** The standby's census grew past the lost one, and both ends keep only the larger.

**Fix.** A restored caller's census stays as it is until one of its witnesses has written. People who are added meanwhile are asked at once, and counted then.

**Cost.** Three flags. A witness's note that was written before it heard of the lost store's addition also ends the wait, so a narrow race is left.

**Test.** `TestThoseWhomAStandbyAddsHideNobodyWhomItsLostStoreAdded`.
