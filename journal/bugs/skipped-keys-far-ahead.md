# Keys at ticks far ahead are not pruned

**Found** in [a review](../review-of-the-new-constructions.md), before any release.

**Cause.** The sender picks the tick, and a row goes only when its ticks are old. An honest phone in a camp, with a clock years ahead, also used up its grant that far for good.

**Fix, for the honest phone.** A sender takes no key while its time is 30 days past its roster's expiry.

**What failed.** "Bound skipped keys, and keep those of overtaken letters twice" also had the recipient prune what lay beyond a roster's longest life and those 30 days.
The guess was that no true sender gets so far. But any hole in the future becomes the present, and the sender's next saved letter is then refused. Two traces make such a hole:

- A roster is dated in the future, and a sender writes under it. It is then restored from two days back.
- The thief of a sender's copy writes far ahead, and nobody replaces that phone.

That commit also bounded the tick, not the time. So after a roster from the future, a pair went unprotected until that date. Both rules were removed in "Prune no key whose time is yet to come".

**Still open.** A hostile sender's rows can stay for good. [They stop growing](a-floods-keys-stopped-all-mail.md) when 16 MiB are free, and revoking it frees none.
`TestKnownKeysAtTicksThatNoHonestSenderUsesArePruned` shows that, and is expected to fail. A fix must also pass the tests below.

**Tests.** `TestKeysThatWereSkippedInTheFutureOpenSavedMailWhenTheirTimeComes` has the first trace, and the model's `TestEachClauseIsNeeded` the second.
See also `TestMailStaysProtectedAfterARosterFromTheFuture` and `TestAClockThatIsFarAheadUsesUpNoTicks`.
