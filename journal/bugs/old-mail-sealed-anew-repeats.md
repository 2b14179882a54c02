# Old mail that a lost store sealed anew is repeated (open)

**How it shows.** Before the upgrade from 2.1.0, a sender is backed up with mail waiting. The recipient is replaced, and takes that mail sealed anew. The sender's
backup is then restored and converted, and the recipient is replaced again. The third phone shows the mail again. Nothing is lost.

**Cause.** An old ack names a letter's place, and the backup knows only the places of the first sealing. See [Converting old mail](../converting-old-mail.md#limits).
The same should hold if the second phone is restored, which no test shows.

**Test.** `TestKnownOldMailThatALostStoreSealedAnewIsNotRepeated` in `internal/testkit/sim`. The store that knows the second sealing repeats nothing.
