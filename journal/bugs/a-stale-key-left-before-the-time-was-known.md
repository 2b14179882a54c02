# A letter left with a key that its recipient had erased

**Found** by `TestALetterThatRestedInABackupTakesANewKey` on other seeds: it failed 2 of the first 4. A sender was restored from a backup of 33 days before,
saw a message saved, and was destroyed. The recipient refused the letter, so the message was lost.

**Cause.** A key of over 14 days is replaced before its letter leaves, but only if two relays had said the time. The letter could leave through the first.

**Fix.** Without the time, the key's age goes by the same guess as a new letter's date.

**Left.** If that one relay's clock is as far behind as the backup, so is the guess. The [manual](../../docs/forward-secrecy.md#what-it-can-lose) has that limit. Going by the later clock
would not help, since the new key would be dated by the earlier.

**Test.** `TestALetterThatRestedInABackupTakesANewKeyBeforeTheTimeIsKnown`.
