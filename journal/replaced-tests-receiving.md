# Tests of receiving that were replaced

All are in `internal/endpoint`. Those not listed kept their names and their verdicts, with the new frames, in files named `receive_*`, `restore_*` and `links_bans_test.go`.
`Test` is left off the names.

## Expected to fail before, and ordinary now

| Bug | Test |
| --- | --- |
| N11 | `AThiefCannotSpoilALetterThatMoves` |
| N15 | `MailWrittenOfflineIsNotLateAfterARestoreWithASlowClock`, `MailIsNotLateAfterARestoreWithASlowClockWhileItsRecipientIsAway`, `MailOnOneChainIsNotLateAfterALongGap` |
| N18 | `inbox`: `EachStandbyGoesOnAboveOneThatNobodyHeardOf` |
| N19 | `AReplacementAfterADisowningGoesOnAboveAPhoneThatWasLostWithItsCell`, which was `...NeedsNoStamp` |
| N22 | `MailInOrderIsNotLateAfterOneOfTwoEnrollersIsDisowned`, `MailInOrderIsNotLateAfterADisowningWithAWrongClock` |
| N27 | `SavedMailKeepsItsOrderUnderTwoClocksWhenItsOwnersChange` |

## Replaced

| Old | New | Why |
| --- | --- | --- |
| `history`: `EachPhoneOfANameGoesOnAboveTheOneBefore` | `StaleOwnersCannotMakeAReplacementUseOldPositions`; `inbox`: `PositionsLeapToTheTime...`, `ACursorIsVoid...` | Positions leap to the time. |
| `history`: the two tests of a folder of the first release | `inbox`: `AFolderOfTheFirstReleaseLeapsOnceAndWarnsOfNothing` | The warning at a gap is now `legacy`'s. |
| `ALetterThatIsFalseAtEveryOwnerIsCounted` | `inbox`: `ALetterThatDoesNotOpenIsRefusedInItsTurn...`, `ARefusedLetterIsPassedOver...` | It is refused, and is a gap. |
| `AThiefCannotRecallSavedMailThatIsHeldBack` | `AThiefCannotRecallSavedMail` | There are no jumps to fake. He now sends rivals. |
| `ARestoredDeviceGoesOnAboveAStampThatItsOwnOutnumber` | `ADeviceThatIsRestoredFromASnapshotGoesOnAboveTheLostRun` | Only the name. |
| `ARestoredSenderUsesNoNumberTwice` | `AllMailOfASenderThatIsRestoredTwiceArrives` | Only the name. |
| `ARestoredRecipientJumpsAndReportsTheGap` | `ARestoredRecipientGoesOnAndReportsTheGap` | Only the name. |
| `AScriptGetsAnErrorWhenLiarsHideTheBound` | `AScriptGetsAnErrorWhenLiarsHideTheRollback` | It also checks the cursor. |
| `AReceiptForMailThatARecountHasSettledDoesNoHarm` | `AReceiptForMailThatAFormerPhoneTookDoesNoHarm` | Only the name. |
| The tests of a body in parts, and of false guards | Those of `legacy`, in [the upgrade's list](replaced-tests-upgrade.md) | Only converted letters have either. |
| Five tests of going back to 2.0.0, or of running beside it (N14, N21) | None | An old program refuses the new store and the new relays. |

## Changed in what they do or require

| Test | Change |
| --- | --- |
| `PositionsGoOnAboveThoseOfALostFolder` | An id at a position that the inbox never gave now fails for every kind of loss. Before, only after a restore. |
| `NeitherAThiefNorALiarHoldsAReplacementsMailForOverAMinute` | A liar that lists what it cannot bring is now left after 3 s. So that case requires a hold of 2 s. The thief's cases, of which one is new, still require 45. The promise is the upper limit, which is as it was. The price is in [the inbox's file](inbox.md#what-one-owners-word-is-worth). |
| `AMessageWithTheRelaysTimeCanStillBeLate` | The overtaken message has been sealed. One that was only written is dated when it first leaves, and is not late. |
| `MailAfterOneRestoreIsLateBehindMailAfterTheNext` | All three owners hide the earlier mail, which the simulation is now told. The later letter may bear `break`, since it is sealed later. |
| `StaleOwnersCannotMakeAReplacementUseOldPositions` | The sender writes a second after the new card. A letter for the old key needs two owners' word before it is sealed again, and only one is in reach. |
| `APhotoThatWasFetchedAfterTheBackupIsShownAsLost` | It must show so in 5 s, not in three days. |
| `AnOutageDoesNotCountAsTheOwnersSilence` | The greeting and the survey are kept from showing the lost ack, so that the question is still needed. |
| `ARelaysStateForAPairStaysBounded` | It leaves out the marks of serials, which go with the kept answers. |
| `AMessageThatCannotBeReadIsKept...` | The unknown field is sent, and not edited into the sender's store, where it would now be damage. |
