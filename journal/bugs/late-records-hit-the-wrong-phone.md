# A record that had reached no relay acted later on a phone that its signer did not know

Covers `trust-revoke-tried-twice-wipes-the-new-phone`, `trust-withdraw-cuts-off-the-working-phone` and `trust-rival-card-cuts-off-the-winner`.

**Who found it.** Independent tests of the operator's tools and of the desks.

**How it showed.** A `revoke --wipe` that failed twice wiped the person's next phone. `withdraw` published a stranger's card. The loser
of a race, killed and run again, left the winner cut off.

**Cause.** A command signed on top of what the last had left in doubt, and an entry remembers one trial. What was left was dealt with in the
same transaction as the new work, so a refusal undid it. A note was turned into a revocation of every key.

**Fix.** A command first finishes or takes back what is open for its names, and publishes that (`desk/resume.go`). If it can't, it signs nothing
with a serial. A note becomes only records of serial 0, which end the keys that were known and kill invitations. A record that no owner has, and that
would cut off a holder whom it does not name, is taken back even without a trial, for the sake of older ledgers.

The model of names finds such a revocation safe, as long as the desk looks for a key that is left. A noted order to wipe also spread to the keys of a
later `revoke` without `--wipe`, and no longer does.

**Not chosen.** A list of trials. It would not have covered ledgers that exist, and each would need its own moment.

**A fault in the fix.** It first judged every such record against the relays' holder. After a refill from a very old ledger, that made a desk drop its true
newest card. Records are now weighed oldest first (`TestADeskKeepsItsNewerRecordsWhenRelaysShowAPhoneFromLongAgo`).

**Cost.** One more round with the owners when something was open. A late revocation also kills an invitation that another desk made since.

**What is left.** A revocation that reached only a relay that then went down is out of the desk's hands. If another desk enrols the name with
the same serial meanwhile, they tie when that relay returns, and the new phone needs its request enrolled again. It is not wiped.
That is N41, and is now a stated limit. Letting the card win the tie was tried in the model of names. In 3,285 states it finds a stolen invitation that is redeemed while its name is revoked, and
still works after `revoke` has said that it is done. The tie loses nothing, so it stays.

**Tests.** `TestARevocationThatFailedTwiceSparesTheNextPhone`, `TestWithdrawTakesBackACardThatReachedNobody`,
`TestTheLoserOfARaceGivesWayWhenItIsRunAgain`, and the `Office` sequences.
