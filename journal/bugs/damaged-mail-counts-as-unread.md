# A message that damage had taken still counted as unread

**Who found it.** The load's checker, with `FAULTS=all`: seed 950124 and [six more](../changed-scripts.md#a-review-of-those-rules).

**How it showed.** A conversation's unread count was too high, by no more than the messages that the device named as lost.

**Cause.** `endpoint/index` keeps the count in the conversation's row, and lowered it only when a message was removed or read. Damage does neither.

**Fix.** While the store has a report of damage, the count leaves out each unread message that the report may cover and that cannot be read now (`index/lost.go`). So one whose file was only away counts again when it is back.
A conversation's unread messages are gone through once for each report. When a report that was too full to name every loss ends, the index forgets all rows that are gone.

**Not chosen.** Lowering the stored count at once would need a second mark for raising it again. Counting afresh at each reading would read every unread message of a script's inbox, which nobody marks as read.

**Tests.** `TestAMessageThatDamageHasTakenIsNotCountedAsUnread`, `TestAMessageCountsAsUnreadOnlyWhileItsFileIsThere`. No test has a full report.
