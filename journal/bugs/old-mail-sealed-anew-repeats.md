# Old mail that a lost store sealed anew was repeated with no mark

**How it showed.** Before the upgrade, a sender is backed up with a text waiting. The recipient is replaced, and takes that text sealed anew. The sender's
backup is then restored and converted, and the recipient is replaced again, or restored. It showed the text again as if it were new.

**Cause.** An old ack names a letter's place, and the backup knows only the first sealing's. A new chain has random secrets and names no earlier one.
Release 2.1.0 ended it with an endnote, whose header lists the former chain's runs. The conversion keeps those, so a phone that took the endnote
already spared its successors the repeat. The first test of this bug wrote no endnote, as 1.0.0 and 2.0.0 did not.

**Without an endnote no design can tell.** Take two histories. In both, backup B holds the saved text T, sealed to phone 1, which never took it.

1. The store runs on from B, and seals T anew as letter 1 of a new chain. Phone 2 takes it.
2. An older backup, which lacks T, is restored. It writes U, also as letter 1 of a new chain. Phone 2 takes it.

That store and phone 2 are then lost, and B is restored. B is the same in both, and phone 3 is empty. The relays have deleted the letter, and keep a header with a date,
no predecessor and random secrets, and the count 1. So every party has the same state, and T must be hidden in the first history and shown in the second.

A file is so even with an endnote, which speaks only for letters. An ack of the same blob may be of another message that had it attached.

**What 2.1.0 did.** It showed the message again, unmarked. Its README lists that for messages with attachments, and for all if the phone between had not taken all.

**Fix.** The text is kept, and marked `late`, which is true in both histories. Relays note the highest index that each phone acknowledged of each sender's key. A message
that is sent again is late if a former phone, or a lost copy of this one, took a segment that began after the message was written, and after every sealing of it for that phone.
The indexes are the sender's clock, so the mark is missed if that had gone back, and can be needless if it had run ahead.

**Tests.** `TestOldMailThatWasSealedAnewIsNotRepeated` and `TestOldMailThatALostStoreMayHaveSealedAnewIsKeptAndMarkedLate` in `internal/testkit/sim`.
