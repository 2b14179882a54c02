# A restored member never got its team's list again

**Found** by `TestRandomChangesToATeamBringNobodyBackAndEndInAgreement` on seed 502. Both managers that a member's backup knew had left the team since, and the phone
of the first had then been replaced. After a restore the member kept its old list for good, and so went on posting to people who were out.

**Cause.** A change with an ended key may be a thief's, so it was taken only from a manager of the list that the device held. Those had erased theirs.

**Fix.** It is also taken if such a manager has signed a later change on top of it, with a key that is still good. That gives nobody a new power: she could have passed it on herself.
The first version still failed that seed: her farewell had come first, so the member no longer took her for a manager. Her own last change now counts.
The model of teams uses the same function, and still finds no fault.

**Left.** If the phones of all the managers that the member knew have ended too, the true list looks just like a thief's. The member keeps its old list until it is restored from a later backup, or replaced.

**Test.** `TestARestoredMemberCatchesUpThoughAllTheManagersThatItKnewHaveLeft`.
