# A restored member never got its team's list again

This is open.

**Found** by `TestRandomChangesToATeamBringNobodyBackAndEndInAgreement` on seed 502. Both managers that a member's backup knew had left the team since, and the phone
of the first had then been replaced. After a restore the member kept its old list for good, and so went on posting to people who were out.

**Cause.** A change with an ended key may be a thief's, so it was taken only from a manager of the list that the device held. Those had erased theirs.

**A fix that was taken back.** Commit fc3c0ac2 also took such a change if one of those managers had signed a later change on top of it. A second reading showed that this lets a thief in. With a
manager's phone he signs an addition and withholds it, and sends only a harmless change that follows it. Any later change of an honest manager then stands on both, so the addition
is taken even after the revocation. We did not run that, and the model of teams found no fault with the rule.

**Lead.** Let no manager build on a change whose ancestors she lacks. By the same reading, a removed manager whose key is still good can use a withheld change today.

**Test.** `TestKnownARestoredMemberCatchesUpThoughAllTheManagersThatItKnewHaveLeft`.
