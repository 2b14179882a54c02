# A backup that was converted later repeated messages with files

**How it showed.** A message with a file or a large body was still queued at the upgrade, and was delivered after it. Then its sender's old backup was restored, and its recipient's phone was
replaced. The new phone showed it again. Plain texts did not come again.

**Cause.** A replacement takes a message for a repeat only if its claims were acknowledged too, and a claim's id covers its message's. Each conversion drew a new salt, and so gave the message another id.

**Fix.** The salt is a MAC of the message's fingerprint and position, under the device's key. A relay still cannot test a guess against the id.

**A second cause (K74).** The id also covers where the old program had sealed the message. If it sealed that again for a new key after the backup, the ids differed, and a third phone showed it again.
A phone that shows old mail now answers for its files under the message's fingerprint too, which every conversion shares. That costs one more ack for each such file.

**Tests.** `TestEveryCopyOfAStoreGivesAMessageTheSameID`, `TestAnOldMessagesFileIsAlsoAcknowledgedUnderItsFingerprint` and `TestAReplacementIsShownWhatItsPredecessorLacked`.
