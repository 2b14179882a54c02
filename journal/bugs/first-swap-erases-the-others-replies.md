# The first swap erased the other members' replies

Found by an independent test of the clients and connectors, in 3.0.0.

**How it showed.** A stick came back after 8 days. The first member to swap got her mail, and the next got none, on every trip.

**Cause.** Entries were dropped 7 days after their posting, with replies that nobody had had a chance to take.

**Fix.** An entry with replies stays for 60 days, as do the keys to them.

**Cost.** A stick carries an abandoned entry for longer.

**Test.** `TestOneMembersSwapLeavesTheOthersRepliesOnASlowStick`, `cases/bug-ways-first-swap-erases-the-others-replies`.
