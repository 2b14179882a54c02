# A restored phone skipped a message, and reported no gap

**Found** by `Harsh` 8036935 at 38f5436f.

**Cause.** The sender had seen the ack of its second message, and not that of the first. So its third named the first as
`after`, and a letter with an `after` had no `follows`. Nothing in it spoke of the second. The phone's backup had the first,
and the one owner in reach had missed the second's ack.

**Fix.** A letter has `follows` whenever the message just before it is acknowledged, with or without an `after`.

**Test.** `TestALetterFollowsAMessageThatWasAcknowledgedOutOfTurn`.
