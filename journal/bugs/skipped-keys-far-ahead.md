# Keys at ticks far ahead are not pruned

**Found** in [a review](../review-of-the-new-constructions.md), before any release.

**Cause.** The sender picks the tick, and a row goes only when its ticks are old. An honest phone in a camp, with a clock years ahead, also used up its grant that far for good.

**Fix, for the honest phone.** A sender takes no key while its time is 30 days past its roster's expiry.

**What failed.** "Bound skipped keys, and keep those of overtaken letters twice" also had the recipient prune what lay beyond a roster's longest life and those 30 days.
The guess was that no true sender gets so far. But any hole in the future becomes the present, and the sender's next saved letter is then refused. Two traces make such a hole:

- A roster is dated in the future, and a sender writes under it. It is then restored from two days back.
- The thief of a sender's copy writes far ahead, and nobody replaces that phone.

That commit also bounded the tick, not the time. So after a roster from the future, a pair went unprotected until that date. Both rules were removed in "Prune no key whose time is yet to come".

**Fix, for the hostile sender.** Since no row in the future may be pruned, none is made. The recipient opens a letter whose tick is over 60 days ahead, keeps its leaf, and shows
it as unprotected. That makes no hole, so it can lose no mail. Every row is then gone 60 days and 32 connected days after its sender stops.

Two more clauses are for an honest pair after a roster from the future.

- If the recipient shared that time, its tree is far ahead already. So a step of up to 64 ticks is always erased. A hostile sender gains four seconds with each letter by that.
- If it did not, the sender's grant has only far ticks left. The sender stores when it used the grant, and once that proves over 60 days ahead it stops showing the mark, and asks again.

**Cost.** The letters until that new grant stay open on a seized recipient, where they were erased before.

**Weighed.** A quota of far rows for each sender keeps those letters protected, but leaves the quota used for good. Pruning a revoked sender's tree needs the recipient to hear of the revocation, and someone to revoke.

**Left.** Rows that are made while the recipient itself follows a roster from the future stay until that date. Only the root can cause that.

**Tests.** `TestKeysThatWereSkippedInTheFutureOpenSavedMailWhenTheirTimeComes` has the first trace, and the model's `TestEachClauseIsNeeded` the second.
See also `TestLettersAtTicksThatNoHonestSenderUsesLeaveNoRows`, `TestAPairThatAWrongTimeLeftFarAheadStillErasesItsKeys`,
`TestMailStaysProtectedAfterARosterFromTheFuture` and `TestAClockThatIsFarAheadUsesUpNoTicks`.
