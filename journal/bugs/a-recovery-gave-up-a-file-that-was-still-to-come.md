# A recovery gave up a file that was still to come

**Found by** the simulation: `Random` 20300254 at 785de7c3.

**How it showed.** A phone took a letter whose photo was not uploaded yet, and was lost. Its replacement ran `recover`, and at once showed the photo as `lost`, since
"this device had fetched or declined it". No phone had. A timed message's life begins once no file is pending, so it could have been erased before its sender came back.

**Cause.** `Leftover.Take` took the owners' word that the former phone had acknowledged the letter for an answer to all its files. A letter is acknowledged without them.

**Fix.** The new phone asks the owners for the former phone's answer to each claim, and checks its signature. Only a file that has one is `lost` as soon as the owners lack it.
Any other keeps the usual 72 hours. A stored flag lets the regular check of claims ask again, should the replies be lost. It costs one question to each owner for such a letter.

**Test.** `TestARecoveredMessageAwaitsAFileThatTheLostPhoneNeverHad`. `TestARecoveredMessageThatTheLostPhoneHadAcknowledgedIsMarked` has the other case.
