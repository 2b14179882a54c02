# A relay's memory grew with every pair that had ever written

Covers N4.

**Cause.** An owner kept each pair's last ack in memory for good, since only that could show a restored phone where it had been.

**Fix.** Answers are kept on disk under their recipient's name, for 30 days. A queue that empties is forgotten. See
[the store's design](../mailboxes.md).

**Tests.** `TestPairsThatNoLongerWriteTakeNoMemory` and `TestMailForAnAbsentDeviceTakesOnlyItsQueuesInMemory`, in `internal/relay/mailbox`.
