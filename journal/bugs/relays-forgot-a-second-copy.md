# Relays forgot that a device runs twice (K78)

**Who found it.** A reading of [the mailboxes' design](../mailboxes.md).

**How it showed.** After the relays had restarted, the operator's warning was gone if one of the two copies was asleep.

**Cause.** The note was only in memory.

**Fix.** It is stored, in one row for each such name. It still ends an hour after both copies last answered, as the manual says, since otherwise no operator could see that the second was stopped. The device warns for a day.

**Test.** `TestOwnersStillReportTwoCopiesAfterARestart`.
