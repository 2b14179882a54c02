# A member who had been away took an addition from a manager's ended phone

**Found** by a second reading of the rules for teams.

**Cause.** A member takes no addition from a key that it knows to be revoked or replaced. It asks the relays about every
signer but the sender, since relays stop an ended key's uploads. But they still deliver what that key had saved, and told
the recipient nothing of its end. So a thief's addition could wait in the mailbox of a member who was away, and count after the revocation.

**Fix.** An owner sends the records that end a key along with that key's card (`Deliver.Ends`).

**Dropped.** Asking the relays before each addition would also stop a liar who leaves the records out. But a removal in the same list would
then wait for two relays, and be lost by a phone that stops meanwhile. The threat model already says that a liar can hide a revocation.

**Test.** `TestAMemberWhoWasAwayTakesNoAdditionFromAnEndedPhone`.
