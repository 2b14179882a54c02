# `adopt --from` dropped notes, orders to wipe, and a name

Covers `trust-adopt-order-drops-a-noted-revocation`, `trust-retiring-a-desk-drops-its-noted-revocation`,
`trust-adopt-drops-the-order-to-wipe`, `trust-adopt-drops-a-name-in-silence` and K36.

**Who found it.** Independent tests of the operator's tools and of the desks. K36 was a stated limit.

**How it showed.** After a change of enrollers a stolen phone worked, or kept its mail, or a true one had no card. `adopt` exited 0 and named nobody.

**Cause.** A backup's ends spared whichever key held the name, though that was meant only for one that the operator had named. A backup
carried no wipe and no note. A card on trial counted as known, and as nobody's.

**Fix.** A backup's ends beat any card but one that the operator gave against a void end, and that case is reported. Wipes are signed again. An
unfinished revocation becomes the adopting desk's note. A card on trial is listed as a doubt, and the backup vouches for what was before it.

**Cost.** None.

**What can't be fixed (K36).** A revocation that is in no backup is void with its enroller. The thief's revocations bear the same signature, and he can
date them as he likes, so keeping them would let him end every phone for good. The key stays out all the same: its card is void too, and neither `adopt`
nor `enrol` gives it one without `--trust`. Only an order to wipe must be given again. A stolen enroller can fill its share of a relay because,
until it is disowned, it is the enroller. The share is what keeps room for the next one.

**Tests.** `TestANotedRevocationOutlastsItsEnroller`, `TestAdoptTakesOverANoteThatDoesNotKnowThePhone`, `TestAdoptNamesAnEnrolmentThatWasUnderWayInTheBackup`.
