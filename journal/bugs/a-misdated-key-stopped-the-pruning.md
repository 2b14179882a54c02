# A key that was skipped under a wrong time stopped the pruning (K75)

**Who found it.** The project's own journal, in [what an earlier fix left](skipped-keys-far-ahead.md).

**How it showed.** After a roster that was dated far ahead, keys stayed on a device until that date. It was worse than was known: pruning stops at a tree's first row that must stay,
so all that sender's later keys stayed too, without bound.

**Cause.** A row bears the day on which it was skipped, and nothing corrected that when the time was disowned.

**Fix.** Pruning dates such a row today, so it goes 32 connected days later.

**What must stay.** Rows whose *ticks* lie ahead, because the sender shared that time. Any hole there becomes the present, and a restored sender's saved mail would not open:
`TestKeysThatWereSkippedInTheFutureOpenSavedMailWhenTheirTimeComes` shows that. They open nothing that was delivered, and [their share of a disk](keys-of-deleted-mail-fill-a-disk.md) is now bounded.

**Test.** `TestKeysThatWereSkippedUnderATimeFromTheFutureGoInTheirTurn`.
