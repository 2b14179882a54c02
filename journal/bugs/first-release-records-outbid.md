# What 1.0.0 had signed outbid, or outlived, later revocations

Covers `trust-revocation-loses-to-an-old-unpublished-card`, `trust-late-desk-upgrade-cuts-off-the-new-phone`,
`trust-old-invitation-outlives-a-revocation` and `trust-key-ended-by-a-retired-old-desk-returns`.

**Who found it.** Independent tests of the desks, with the programs of 1.0.0.

**How it showed.** A card that 1.0.0 had signed offline beat a later revocation, and its offline revocation cut off a later phone. Its invitation let
a revoked person back. A key that only a retired desk knew to be out could be enrolled again.

**Cause.** 1.0.0's serials were the Unix time, and the next release counted on by one from the highest that it saw. An old invitation names only
the key that it replaces, which a revocation bears too. Only an active desk could publish its ledger's ended keys.

**Fix.** After such a serial comes 2³³, which is above them all. An old invitation dies under any revocation, unless its ledger had that
revocation and it is older than the invitation. A retired desk's `republish` signs and hands in the ends that it owes, and `status` warns until then.

**Not chosen.** Signing the present time. Two desks would then not tie, and both would hand out a pass. The model of names finds that in 4,914 states, and
finds the constant safe in 12 million. The first draft did not take the step for a noted revocation, and the model breaks that too.

**Cost.** Nothing in bytes. An old invitation with less than the usual life, made soon after a revocation, must be made again.

**Tests.** `TestARevocationBeatsACardOfTheFirstReleaseThatNoRelayHasSeen`, `TestALateRevocationOfTheFirstReleaseSparesTheNextPhone`,
`TestAnInvitationOfTheFirstReleaseOutlivesOnlyARevocationThatItFollowed`, `TestARetiredDeskHandsInWhatItOwes`.
