# A message that damage has taken still counts as unread

Open.

**Who found it.** The load's checker, with `FAULTS=all`: seed 950124 and [six more](../changed-scripts.md#a-review-of-those-rules). Such runs fail until it is fixed.

**How it shows.** A conversation's unread count is too high, by no more than the messages that the device names as lost. Reading the conversation clears it.

**Cause.** `endpoint/index` keeps the count in the conversation's row, and lowers it only when a message is removed or read. Damage does neither.

**Not tried.** Counting again for the positions that damage has taken. A message that was only away for a time must then count again when it comes back.

**Test.** `TestKnownAMessageThatDamageHasTakenIsNotCountedAsUnread` in `device`.
