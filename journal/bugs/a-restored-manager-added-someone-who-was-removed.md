# After a cut, a restored manager added someone who had been removed

**Who found it.** The random test of teams, with the history cut after a few changes.

**How it showed.** A change had both appointed a manager and added a member, who was later removed. After a cut, a manager's phone that was restored from before all that added him again without asking.

**Cause.** The cut keeps the appointment, and drops the removal. The restatement's repeat of that removal then no longer followed the addition, so the addition looked like one that had crossed it.

**Fix.** A change that the cut's restatement names has crossed nothing.

**Test.** `TestNoAdditionThatACutHasSeenPassesForACrossedOne`.
