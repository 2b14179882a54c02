# Answers waited in memory, and changed places

CLI1, CLI9, U4. Found by independent tests of the clients, and of a fortnight's use.

**How it showed.** A phone had just been switched on with no signal. Its user touched "I am safe" and then "I need help", and 20 of 24 tables said `safe` (CLI1). If she closed the page within seconds, nothing was stored (CLI9). Under an expired roster her call for help was refused in words that sounded like "later", and her row stayed `safe` (U4).

**Cause.** Every change first waited for word of an expiry, for up to 13 s, under its caller's context. All that waited were let go at once.

**Fix.** An answer waits for nothing, and is stored under an expired roster too. The outbox holds it until the renewal. Every other call that sends takes a place in `device/line.go` before it waits, and stores only after the earlier calls that may share a recipient. A caller that knows that answers cannot reach it shows nobody as `safe`.

One line for all calls was rejected: the look-up of a mistyped name would hold up mail to everyone.

**Cost.** A text can wait behind an earlier post or list. While the caller's roster is expired or its disk is full, its counts do not tell the safe from the silent, though each row keeps its answer.

**Tests.** `TestCallsThatWaitForWordOfAnExpiryKeepTheirOrder`, `TestAnAnswerIsStoredThoughItsCallerHasGone`, `TestAnswersUnderAnExpiredRosterLeaveAfterTheRenewal`.
