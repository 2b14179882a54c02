# Tests of a relay as owner that were replaced

The others were kept, with the new frames. Tests marked (m) are in `internal/relay/mailbox`, and the rest in `internal/relay`.

| Old test | What stands in its place | Why |
| --- | --- | --- |
| `KnownPairsThatNoLongerWriteTakeNoMemory` | `PairsThatNoLongerWriteTakeNoMemory` (m) | Fixed, and after 30 s and not a year. |
| `KnownMailThatCannotBeOpenedGivesUpItsRoom` | `MailThatCannotBeOpenedGivesUpItsRoom` | Fixed, and it checks all three owners. |
| `GoingColdChangesNothingThatACellmateSees`, `AStreamWakesForItsSegmentOrItsPair` | `AQueueIsItsLettersInOrderWhateverIsInMemory`, `OwnersWithTheSameLettersHaveTheSameHash` (m) | A cache replaces cold streams. |
| `ColdStreamsGoWithTheirMailbox` | `ALongPurgeShortensNoDoubt` (m) | It counts the mailboxes that a purge leaves. |
| `AnAckRefundsOnlyTheLettersThatItCovers`, `ARestartMakesNoRefundInexact` | `AnAckRefundsExactlyItsLetterEvenAfterARestart` (m) | An ack covers one message. |
| `ASenderThatNoRosterProvesIsNotOffered` | `ASenderThatNoRosterProvesIsNotCompared` (m) | |
| `OnlyAnAccountsOwnOldestRowsMakeWay` | `AFloodOfAnswersCostsOnlyItsSendersOldest` (m) | |
| `ARowGoesWhenBothTheClockAndTheRosterCallItOld` | `AnAnswerGoesOnlyWhenBothTheClockAndTheRosterCallItOld` (m) | |
| `AnAckCountsOnTheWordOfTwoRelaysOfACell` | `AFormerKeysAckCountsOnTheWordOfTwoRelaysOfOneCell` (m) | |
| `AnOfferWithAFalseHeaderSignatureOpensNothing` | `AnUploadIsTakenOnItsTagOrElseOnItsSignature` | An offer stores nothing now. |
| `AFalseHeaderSignatureThatOutlivesItsLetterHarmsOnlyItsSender` | `AFalseSignatureHarmsOnlyItsSendersLaterMail` | There are no headers. |
| `AThiefCannotRecallSavedMail`, `...WhileTheLeadIsSilent`, `AThiefCannotUseUpAMessagesID`, `AThiefCannotSpoilAMessageOfSeveralLetters` | `AThiefCannotRecallSavedMail` | Six ways that fit letters, each with and without a lead. |
| `MessagesThatNeverEndDoNotFillTheirRecipient` | `MailThatCannotBeOpenedGivesUpItsRoom`, `MailThatCannotBeTakenCostsLittleToKeepRefusing` | A message has no parts, so a phone stores none of one that it does not show. |
| `MailThatCannotBeOpenedCostsLittleToKeepRefusing` | `MailThatCannotBeTakenCostsLittleToKeepRefusing` | It also tries a form that is never answered. |
| `MailThatIsLargerThanItSeemsIsHandedOn` | `ManyLettersOfTheLargestSizeAreHandedOn` | Sizes are exact now. |
| `AnEntryRelayThatAltersARecountKeepsNoMailFromAReplacement` | `AnEntryRelayThatAltersQuestionsKeepsNoMailFromAReplacement` | Questions replace recounts. |
| `MailThatWasRejectedUnderAnOldRosterIsNotShelvedUnderTheNew` | `MailThatWasPostponedUnderAnOldRosterComesUnderTheNew` | Only the name. |
| `BenchmarkYear` | `BenchmarkStart` | It also has waiting mail. |

These kept their names, and changed a step.

| Test | Change |
| --- | --- |
| `AFloodedCellKeepsItsRateAndServesQuietSenders` | It counts only devices' offers, since a relay's notice is now an `Offer` too. |
| `AStolenEnrollerFillsOnlyItsShareOfARelay` | It leaves out the rows of answers, since each phone acknowledges the id zero as it starts. |
| `MailSealedForAnImpostorAndThenForTheTrueDeviceAgainArrivesOnce` | The ack is spoilt before the owners get it. Otherwise the sender now learns of it by asking. |
| `MailThatNobodyWillTakeLeavesItsMailboxWhenItsSenderIsRevoked` | It uses an unknown form, since garbled mail now goes. Its quota is 44,000 bytes, as a letter counts 128 more. |
| `AbsentRecipientsNeverLockASenderOut`, `RevokingRecipientsFreesTheirSendersQuota`, `AFewSendersCannotShutAMailbox` (m) | Letters have 400 bytes and not 200, and the quotas are doubled to match. A limit on queues, or on bytes, replaces that on segments. |
| `MailThatIsSetAsideStaysCharged` (m) | It ends with 20 letters of 400 bytes, and not 40 of 200. It also checks that the allowance is reached. |
| `DamageFoundWhileRunningIsSetAsideAndRefilled` (`daemon`) | The recipient connects, since a repeated upload no longer reads its letter. |
