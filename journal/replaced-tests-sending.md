# Tests of sending that were replaced

All other tests of sending were kept, with the new frames, in `internal/endpoint/send_*_test.go`. Tests marked (o) are in
`internal/endpoint/outbox`.

| Old test | What stands in its place | Why |
| --- | --- | --- |
| `ATextAfterALostLinkTakesANewKey`, `TwoTextsUnderOneNumberStaySecret` | `TwoTextsInOneBoxStaySecret`, `TwoTextsToANewRecipientStaySecret` | No key seals two texts, so a lost link needs no new one. |
| `ASenderHearsThatItsLetterWasGarbled` | `ARefusedLetterIsSealedOnceMoreAndThenAbandoned` (o), `ALetterThatTheSendersDiskDamagedIsSealedAgain` | A refusal replaces the report, and the text now arrives. |
| `ALetterThatItsSenderGarbledIsReportedAndHoldsUpNothing` | `ALetterThatItsSenderGarbledIsReportedAndPassedOverInAMinute` | It expects an unsure gap and a refusal, and allows the 55 s that a new sealing is given. |
| `AMessageThatBothReleasesSendComesOnce` | `AConvertedMessageKeepsItsIDAndStateAndMayBeARepeat` (o), and the tests of `endpoint/legacy` | Old programs no longer send. |
| `OneRelaysWordKeepsNoFileFromAReplacement`, `OneRelaysWordForATrimmedAckKeepsNoTextFromAReplacement` | `OneRelaysWordKeepsNoMailFromAReplacement`, `AReplacementIsSentWhatTwoOwnersDoNotCallTaken` (o) | Files and texts have one kind of ack. |
| `AReplacementNeverSharesASecretWithTheLostPhone` | The same name | It compares boxes, since there are no anchors. |
| `ABackupFromBeforeASalvageRepeatsOnlyWhatIsInDoubt` | `ABackupFromBeforeASalvageRepeatsNothing` | Stricter: only what the salvage lost is owed. |
| `ALaterReceiptDoesNotCoverMailWhoseSavingWasTakenBack` | The same name | It drops the uploads that it used to garble. |
| `AMemberCannotSendTwoTextsUnderOnePostsID` | The same name | A changed text is now abandoned, so the test gives it a new id too. |
| `ACancelThatCannotFitIsRefusedAndStopsNothing` (`device`) | `AnyMessageCanBeCancelledOnAFullDisk` | Stricter: the cancel now fits. |

These only lost a word for something that is gone.

| Old name | New name |
| --- | --- |
| `ALiarInEveryCellStopsNoSegment` | `ALiarInEveryCellStopsNoMail` |
| `ARecountEndsWhenItsMailIsDelivered` | `AFileIsSeenDeliveredWhileItsRecipientsCardIsVoid` |
| `ARecountOfManySegmentsRepeatsNothingOnASlowLink` | `AnInquiryAboutMuchMailRepeatsNothingOnASlowLink` |
| `ARecountWaitsForASecondOwner` | `AnInquiryWaitsForASecondOwner` |
| `TrimmedAcksFollowTheMailbox` | `OldAcksFollowTheMailbox` |
| `AnEndnoteCoversOnlyTheMailOfItsOwnStore` | `AcksCoverOnlyTheMailOfTheStoreThatSentIt` |
| `NotesOfCancelsLoseNoMail` | `CancelsAndRestoresLoseNoMail` |
| `MailBehindACancelledTextDoesNotComeAgainOnceOwnersKeepOnlyAnAck` | `MailBehindACancelledTextDoesNotComeAgainAMinuteLater` |
| `ANoteThatCountsLaterTextsDoesNotRepeatTheBackupsOwn` | `CancelsOfLaterTextsDoNotRepeatTheBackupsOwn` |
| `ANoteDeliversExactlyTheTextsThatTheOldPhoneTook` | `AReplacementGetsExactlyTheTextsThatTheOldPhoneLacked` |
| `ASenderPastItsQuotaShowsOwnersTheAckThatTheyLost` | `ASenderPastItsQuotaWritesOnThoughOwnersHaveLostItsAcks` |
| `MailIsNotSavedBehindAnAckThatAForkHasPushedOut` | `MailIsNotLostBehindAcksThatNeitherEndKnows` |
| `KnownARestoredRecipientTakesNoMovedTextFromItsGap` | `ARestoredRecipientTakesNoTextFromItsGapAfterACancel` |
