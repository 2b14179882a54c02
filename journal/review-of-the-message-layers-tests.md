# A second reading of the message layer's checks and tests

The simulation's checks and the tests were ported by those who wrote the new layer. Somebody who wrote none of it then
compared both with release 2.1.0 (b97365ab). `Test` is left off the names.

## The simulation's checks

| Check or excuse | Change | Verdict |
| --- | --- | --- |
| A receipt follows the sync | It is of that very sealing. | The same. |
| What counts as acknowledged | One id, and no longer all letters before it. | Stricter. |
| `saved` is on two owners | Any sealing for that phone counts. The excuse for a restored sender's later letters is gone. | The same: each sealing brings the message, and the run's end checks that it came. |
| No number is used twice | Gone with the numbers. | `TwoTextsNeverShareAKeyStream` holds its promise. |
| A hand-on is confirmed after the sync | The frame names no letters, so the check pairs it with the list that it answers (`handon.go`). | The same. |
| A sound letter is never refused | New. | Stricter. |
| No repeat after a restore | It also covers restored senders, and mail that was sealed twice. | Stricter. |
| No false `late` | The excuse of a skewed sender is gone. | Stricter. |
| Overtaken mail is marked `late` | Excused only by dates that hide the order, and two wrong clocks: a sender's and a relay's, or those of two relays of one cell. A sender's alone used to do. | Stricter for senders. **Weaker** for two relays, since dates now come from them. Neither excuses mail from two phones, whose cards give the order. |
| No gap without a restore | A phone may report an unsure one for a name once a truly signed letter from it has reached that phone, and does not open. A replacement may for a robbed name only if the thief wrote to a former phone. | The same in effect: that letter used to be an excused `garbled` message. Stricter for a replacement. |
| A skipped message has a gap | The gap must be in that message's place. Any gap from its sender used to do. | Stricter. |
| A repeat inside a reported gap | Also allowed to a phone that knows of its restore, if the ack reached no honest relay's disk that is still in use, or [only one burned relay's](bugs/late-repeats-after-quick-replacements.md). It must be marked `late`. An ack that a relay deleted, or did not hand on, excuses nothing. | **Weaker** in that one case. That phone used to drop the message. An ack now covers one id, so nothing shows that it is a repeat. |
| A thief's text in an inbox | Excused, as his garbled mail was. | Needed, since `Harsh` now has thieves. |
| A claim is acknowledged only when fetched or declined | Excused if a former phone did so, and the message is not shown. | Right: that is a repeat. |
| No file is given up early | Excused if a restored phone's lost store answered for it. | Right: it was asked for. |
| Every cell ends safe to burn | The operator first writes off removed relays' lost stores. | **Weaker** for liveness only. The product now asks for that step (N37). |
| The waits of 55, 30 and 10 s | The checks have their own figures. | The same values, and safer. |
| Liars | Each mode has its new frames. A sly relay also replays acks. | No weaker. |

## Mutations

Each was one change to the product. The figures are failing seeds of `Random` and `Harsh` together.

| Mutation | Failures | Mutation | Failures |
| --- | ---: | --- | ---: |
| A receipt before the sync | 120 of 120 | A known id is shown again | 6 of 120 |
| A hand-on confirmed before the sync | 70 of 120 | No `follows` | 4 of 120 |
| One receipt saves | 68 of 120 | Letters leave behind an unsaved body | 2 of 120 |
| A receipt before catching up | 29 of 120 | An ack before the sync | 1 of 120 |
| No gap is reported | 23 of 120 | Nobody heeds a former phone's acks | 1 of 120 |
| No gap rule at owners | 18 of 120 | A restored phone is not wary | 10 of 1,000 |
| The phone ignores `after` | 16 of 120 | An upload lacks the ack before it | 2 of 1,000 |
| An ack's signature is not checked | 12 of 120 | An ended key's ack delivers | 1 of 1,000 |
| Nothing is marked `late` | 1 of 1,000 | | |

Four failed none of 1,000. All do now, of 250 `Harsh` seeds.

| Mutation | Why it passed | Now |
| --- | --- | ---: |
| The sender believes one owner | No liar had a replaced phone's key. A sly one now has (`stolenacks.go`). | 5 |
| The phone believes one owner | The same. | 8 |
| No letter is marked `break` | The check of order excuses any letter without the flag, as it did in 2.1.0. `checkBreak` now requires it. | 41 |
| No letter is marked `again` | Probably because a wary phone also asks by date. `checkAgain` now requires it. | 28 of 60 |

A first guess for `break` was that the right faults were missing. `splitMail` adds them, and alone changed nothing.

The first reading found five checks wider than they had to be. They were narrowed as the tables say, and tried so:

| Mutation | Failures |
| --- | ---: |
| A hand-on confirmed before the sync | 44 of 60 `Harsh` |
| An unsure gap before a thief's text that does open | 3 of 600 `Harsh` |
| Only a message that has left is marked `again` | 8 of 60 `Harsh` |
| The sender ignores a refusal | 19 of 40 `Fickle` |

None of 1,200 runs needed the excuses for a lost ack, a lost body or wrong clocks, so the product was not mutated for those.
`excuses_test.go` shows where each ends.

## The tests

Every test function of `internal/{endpoint,relay,protocol}` was compared by name and by text, and their helpers by the
durations that they use. The `replaced-tests-*.md` files account for all that went, but for these.

| Old test | What stands in its place |
| --- | --- |
| `proof`: `AHeaderOpensOnlyAsItWasMade`, `AHeaderOpensOnlyInItsOwnForm`, `ALetterOpensOnlyUnderItsNumber` | `letter`: `OnlyItsRecipientOpensALetter`, `NoBitOfALetterCanChangeUnseen` |
| `proof`: `ALetterSignsOnlyItsOwnSegmentsHeader`, `NoPartOfALinkedLetterCanBeChanged` | The last, and `NobodyCanSignAnothersLetterAsHisOwn`. For old letters, `OldLettersAndClaimsStillProveThemselves`. |
| `proof`: `AGuardHoldsOneTextToOneNumber`, `LettersWithoutASaltHaveIDsOfTheirOwn` | `AThiefCannotPutAnotherTextUnderAnID`; `legacy`: `ALetterThatDoesNotOpenIsRefused`, `ATextThatHadNoSaltDoesNotComeAgainOnceDeleted` |
| `proof`: `ADraftGivesOneSegmentForEachRecipient` | `AMessageKeepsItsIDWhenItIsSealedAgain`, `AReplacementNeverSharesASecretWithTheLostPhone` |
| `proof`: `AnAckProvesNoMoreThanItsNumber`, `AChainGivesItsSecretsTokens` | `NoBitOfAnAnswerOrAClaimCanChangeUnseen` |
| `proof`: `GoodLettersEndAtTheFirstFalseOne`, `TheLastSignatureVouchesForARun`, `FuzzGoodLetters` | Each letter is checked alone: `ALiarCannotSpoilALetterThatItHandsOn`. |
| `proof`: `FuzzHeader` | **Was lost,** though relays still read old headers. `FuzzConvertedLetter` is new. |
| `proof`: `BenchmarkOwner`, `BenchmarkOpening` | `BenchmarkLetter` |
| `wire`: `ASegmentIsNamedOnceOnALink`, `Numbers` | `ARouteAndALetterAreNamedOnceOnALink`. There are no sets of numbers. |
| `label`: `LabelsWithoutFieldsKeepTheirBytes`, `ANewerLayoutStillGivesItsID` | `LabelsKeepTheirBytes`, `ANewerLayoutIsNotMisread`. The id is now in the letter. |
| `mailstore`: `FuzzRows` | **Was lost.** `mailbox` has one again. |
| `daemon`: 17 tests of stand-in stores | There are no stand-ins. `incomplete_test.go`, `merge_test.go` and `volumes_test.go` test what replaced them. They were matched by name only. |

These had been loosened. Other changes only followed the new frames, or were stricter.

| Test | Loosened | Verdict |
| --- | --- | --- |
| `ALetterThatItsSenderGarbledIsReportedAndHoldsUpNothing` | From 15 s to 2 minutes | Mail behind a refused letter does now wait 55 s. It has one minute, and a true name: `...AndPassedOverInAMinute`. |
| `AThiefCannotRecallSavedMail` | From 1 minute to 2 while the lead pushes, and 55 s more for crowding | The old limits are back. The 55 s went when a phone ceased to wait for a letter of an unknown form. |
| `AStolenEnrollerFillsOnlyItsShareOfARelay` | It left out all six tables of mail. | It leaves out only answers and serials. |
| `ARelaysStateForAPairStaysBounded` | It leaves out serials. | Accepted: `mailbox` tests that they expire. |
| `ALaterReceiptDoesNotCoverMailWhoseSavingWasTakenBack` | Other steps | Accepted: it fails without `retractUntold`. |
| `MailAfterOneRestoreIsLateBehindMailAfterTheNext` | `Lossy` | Accepted: three owners lie in it, and its own verdict is unchanged. |
| `StaleOwnersCannotMakeAReplacementUseOldPositions` | A second's wait | Accepted: it tests positions, and `AnInquiryWaitsForASecondOwner` tests that wait. |
| `AbsentRecipientsNeverLockASenderOut` | One case no longer requires that its quota is reached. | Accepted: its last check shows that. |
| `WakesOnAThinLinkShowSavedBesideTheSilent` | Wakes of 58 s, not 28 | Not restored. It is a real cost of the fix of N16: short wakes beside a silent relay or mirror show `queued`. |

Seven more were changed later, so that they pass on any seed. Their verdicts and limits are the same, and each change only
makes sure of the situation that the test is about: `BothEndsAreRestored` (the acks have left before the restore),
`AFileThatShowsAsLostPassesAFullQuota`, `NewsOfADeliveryDoesNotComeDownTwoWaysAtOnce`, `MailThatIsCrossingASlowLinkCountsAsArriving`,
`SavedIsNotShownOnTheReceiptOfARelayKnownToBeBurned`, and the two of lives on a slow disk. They were read, and not mutated.

## What the storms never did

No storm cancelled a message or damaged a letter, so sealing again for the same key met no other fault. `Fickle` does both.
It found nothing in 4,100 seeds, of which 2,000 had damage. A cancel that leaves the letters behind it sealed fails 9 of 40.
It also has true senders sign letters that do not open (`garble.go`), about one in a seed. Relays then owe neither that letter nor its
files until it is saved again. After 55 s the phone may pass it over with a gap, and take it `late`. No other storm has those excuses.

## Changes after that reading

Another reader, who wrote none of them, read every later commit that changes or removes a line of a test or of the simulation, up to c9757da4, and
some earlier ones that nobody had checked. The verdicts come from reading: nothing was mutated.

### Weaker

| Test or check | Change | Was the old one wrong? |
| --- | --- | --- |
| `sqlitekv`: `ATurnOnTheLastReleaseDoesNotExcuseALogThatItNeverHad` (808c0967) | Deleted, with no successor. | **No.** It failed because the product no longer reports that loss: the witness page went. It needs a folder that lost its log and then went back to 2.0.0. That is fixed, and the test is back. |
| `sqlitekv`: the two tests that use `expectRows` (808c0967) | A sound store whose log 2.0.0 emptied may be repaired for no need. | **No,** and the cause is the same. Every row must still be there, and a lost log is still reported. |
| `Upgraded` | The order across a sender's two stores is checked only if the reader slept through the storm and no relay lies at the end. | **Partly.** The runs that failed show a real fault. But the excuse also covers every run in which the reader is awake, about half, though no mailbox moves. The fault has [since been fixed](bugs/old-mail-outran-its-turns.md), and both excuses are gone. |
| `checkSkipped`, by `waitedForLostBody` (89ef5cbf) | A phone that was not restored may pass over a large body. | **Yes:** if the body and its sender are both gone, waiting would stop that name's mail for good. It needs a fault beyond the promises, a sender without the message, no honest relay with the body, 55 s, and a gap reported in that very place. |
| A state never goes back (d59736d1) | `saved` may become `queued` if the sender's disk damaged that letter. | **Yes,** as the manual allows that. Only `Fickle` has such damage, so no earlier run is excused. `delivered` still never goes back. |
| `ReleaseFindsThatAnOldFolderWasPutBackByHand` (d5440d07) | From 1.0.0 it expects a second, `unsure` gap, where nothing is missing. | **Yes:** that release's cards do not show a name's first phone. It now also checks each gap's name and certainty, so it is stricter for 2.0.0 and 2.1.0. |
| `checkOnceAcrossRestore`, by `noteTaken` (22ab5663) | A repeat is judged by whether the phone knew of its restore when it wrote the row, and no longer when its user saw it. | **Yes.** The check always excused a phone that had not found out, and the first sign can come during the sync. Only that interval is newly excused. |
| `checkOnceAcrossRestore` (0f60f350) | A phone knows of a restore only if it has found the latest. The warning of an earlier one, which its backup holds, used to count. | **Yes.** That phone has had no sign, which is the limit of going back unseen. |

### As strict, or stricter

| Test or check | Verdict |
| --- | --- |
| `AGuessGoesByTheEarlierClockUnlessABreakIsUndated`, for two tests (f91a990f) | One old test required the very date that reordered mail. Both cases of the other remain, within the same second, and there are two more. A dated break beside a slow relay has no case. The new rule has a price, which the threat model gives. |
| `ADateThatWasGuessedTooHighIsForgotten` | The same verdict. It starts from an undated break, since one fast clock no longer gives a high guess otherwise. Two fast clocks are not tried. |
| `NewsOfADeliveryDoesNotComeDownTwoWaysAtOnce`, `ARefillGoesAtThePaceOfTheDisk` (e16c74c3) | The same limits, on what reaches the device and on what waits for the disk. The second no longer counts a chunk that comes twice, which was never its subject. |
| `EveryWakeGivesTheSilentTheirWholeTime` (808c0967) | Stricter: 12 s for 9.9. |
| `NeitherAThiefNorALiarHoldsAReplacementsMailForOverAMinute` (c9ded7c2) | Stricter: the hold must last 47 s, unless it rests on a liar's mere word. |
| A cancelled message is not owed, and does not keep a doomed sender alive (36419bab) | Right, since its sender was told that it is cancelled. |
| `AKeyDoesNotReplaceItself`, `APhoneThatWasRestoredBetweenPartsShowsNoHalfOfABody`, `AGapIsSuspectedIfBothEndsBrokeOffAndNoOwnerRemembers` | Stricter: each has one more case. |
| `ALifeThatWasNeverShownRunsFromTheNextStart`, `AFileThatShowsAsLostPassesAFullQuota`, and `ASecondRestoreOfOneBackupGoesOnAboveTheFirst` through `Bystander` (a872c972) | The same verdicts and limits. They only make sure of the situation. |
| `BothEndsAreRestored` (a872c972) | The same verdict, of exactly one gap. It no longer meets a restore that outruns an ack, where a second gap is right. |
| `ALifeDoesNotRunWhileTheDiskHasYetToTakeTheDelivery`, `SavedIsNotShownOnTheReceiptOfARelayKnownToBeBurned` (dfcd378b) | The same limits. Random stalls are off, since one took longer than the wait for the case to come about. |
| `MailThatIsCrossingASlowLinkCountsAsArriving` (dfcd378b) | It excuses only the last answer, if the message has come by then. The old test failed a true answer. |
| The copy of [`fault-positions-start-again`](changed-scripts.md#fault-positions-start-again) | The same verdict. Below position 1,000 it sends as before. Above, it stops unless the new mail has passed the stored position, so positions that start again cannot pass it. |
| `ALiarsForgedAckDeletesNoLetter` | The same. It still requires that the forgery was shown both ways. |
| `abandonAPost` zeroes files, and no longer removes them (b5303031) | The same. Files that are away are now waited for, so they no longer bring about the case. |
| `daemon`'s `merge` leaves out folders of attachments (92a30608) | The same for stores. Those folders were not listed before. |
| The page's draft is typed in one write (f491d906) | The same verdict, but several writes in a row whose answers are all lost are no longer tried there. |
| `BusySendersGoInOrder...`, `ReceiptsDoNotPairAcrossAnOwnersRestart`, `AReplacementIsToldOnlyOfMail...`, `FuzzConvertedLetter`, and the rigs | They only follow new names and types. |

## Runs in which the storm's operator or a check was wrong

Each was one seed in about 30,000. With its change, the first three pass on the commit where they failed.

| Seed | What happened | Change |
| --- | --- | --- |
| `Harsh` 4003021 at 0557dd41 | The only cell lost all three volumes, and then cells were added. No relay could know who is revoked, so all held their mail, and `status` said to republish. The storm's operator did that only in a network of one cell. | She does it if `status` says so of every cell. |
| `Harsh` 4010045 at 0557dd41 | The one copy of an unsaved file rotted, and its sender was destroyed. Its relay rightly went on saying that it lacks it. | She writes off a loss in just that case. |
| `Harsh` 4000640 at 0557dd41 | A whole cell lost power, two of its seats were filled anew, and a liar of another cell replayed a letter. The restored phone took it again, marked `late`, inside its reported gap. | An ack also counts as lost if two or more honest relays have it and all of them are down. That is beyond promise 2. |
| `Harsh` 9004697 and 9006727 at 66819eb4 | A file was saved on two relays. One copy rotted, and before that could show, the other relay was seized. | That one file may be lost, if no third honest relay held it. |
| `Harsh` 9009434 at 66819eb4 | No relay of the cell could read a long text's body for 50 s. A restored phone waited 55 s, reported the gap, and went on. | It was first excused, and [then fixed](bugs/an-unreadable-body-was-taken-for-gone.md). |
| `Random` 3035621 at 0576e6bb | A commit took 15.8 s. The check allowed 15 s, and the simulated disk may take 20 s. | The allowance follows the disk. |
| `Harsh` 3014976 and 3025477 at 971443d2 | A live copy of the phone had taken the letter. It came again, marked `late`, inside a reported gap. The excuse for that asked whether the phone had received it, which a copy never records. | It asks whether the phone's key has acknowledged it. |
| `Harsh` 3021838 at 971443d2 | An ack reached two owners just after its phone's enroller was disowned, and the phone was replaced before anyone adopted it. By rule 25 that ack may be a thief's, so the replacement rightly got the message. | Such an ack does not make its message final. |
