# A message that another's ack had covered could be cancelled

**Cause.** An ack marks its own message as having left, but did not mark those in its sum. A store that had gone back unawares, and had only sealed them, could
cancel one until the delivery was on disk. The message then ended twice.

**Fix.** A covered message counts as having left.

**Test.** `TestAMessageThatAnAckCoversCannotBeCancelled` in `outbox`.
