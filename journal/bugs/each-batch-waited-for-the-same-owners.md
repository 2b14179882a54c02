# Each batch of letters waited for the same owners

Row K47, and the script `v5-known-restored-phone-takes-its-mail-one-by-one`.

**Who found it.** `Harsh` 41115775. A review of the known bugs traced it on the real programs.

**How it showed.** One owner was dead, and another had been refilled. A restored phone had 432 of 1,000 saved texts after 150 s.

**Cause.** It waited for a second owner that has all of the mailbox, which could not come. That wait ran out only for the letters in hand, so each later batch waited again.

**Fix.** The mailbox has one stopwatch for that wait, which adds up over runs. It starts again once two owners have all of the mailbox, and under a new roster.
It does not start again whenever an owner's answer changes, since a liar could then bring the old pace back.

**Cost.** Mail that comes after the wait has run out is marked at once, where it would have been marked after a wait of its own.

**Test.** `TestARestoredPhoneWaitsOnceForOwnersThatCannotVouchForItsMailbox`.
