# Scripted tests on other seeds

**Problem.** A scripted test runs on seed 1 unless it is given `-seed`. `TestAPhotoResumesThroughAnotherRelay` failed on 3 of 8 other seeds, so others
might pass by luck too, and hide a fault. We ran each of about 750 scripted tests on 40 other seeds, one process for each test and seed. That takes about five core-minutes a seed.

## Faults in the product

| Test, and seeds that failed | Cause | Fix |
| --- | --- | --- |
| `TestALetterThatTheSendersDiskDamagedIsSealedAgain`, all | A letter that waited behind a resealed text made the device look for that text's large body, and panic. | It looks only if there is one. |
| `TestABurnDuringAFloodReachesEveryoneAndLosesNothing`, 1 of 40 | Letters were in flight through the burned relay, so their stream was due for a retry. An ack of the first began a new wait, and the last letter sat out 35 s. | Progress does not put off the retry of flights whose path has closed. `TestAnAckDoesNotPutOffTheRetryOfLettersWhosePathIsGone`. |
| `TestNoBanOutlastsTheOtherWaysIn`, 9 of 40 | The last way in rests for four times as long as its flood took. That time came from a rate that was far too low, so a flood of 4 s cost about three minutes without mail. | The time is at most what has passed since the flood began. |
| `TestTheOneHonestRelayIsFoundThoughAllOthersVouchForAStaleRoster`, at 30 kbit/s without datagrams, 2 of 65 | In one, a rush of dials made a queue. Each late handshake then counted as if it had had the link to itself, the link seemed thin, and the last eight relays were tried 5 s apart. For the other, see the end. | A queue does not make a link thin while handshakes end twice as fast as a thin one could carry them. That seed takes 51 s. `TestARushThatHasMadeAQueueIsJudgedByThePaceOfItsHandshakes`. |
| `TestAPhotoResumesThroughAnotherRelay`, 7 of 60 | Not the fault that it injects. Handshakes had overrated the link, 39 kB/s for 16, so the upload twice tried another relay for speed. Each time it sent its window again. | For such a comparison it first lets its flights land. An entry that is far too slow is still left at once. None of 80 seeds fails. |
| `TestAfterALostPacketTextsTakeAllThreeWaysUntilTheLinkProvesClean`, 15 of 40 | Owners that have the ack show it, and give no receipts. A relay that a copy had overtaken, and that then brought the ack first, still seemed to owe an answer. It lost the lead, and its next answer counted as a lost packet. | The ack counts as its answer. |
| `TestAFullMailboxIsRefilledOneLetterAtATimeAsItDrains`, 3 of 9 (each is 40 runs) | As a mailbox drains, the third owner may reject a letter that two take. The sender took that for a lie, forgot all earlier rejections too, and sent whole windows in vain. | It forgets only that rejection. |
| `TestEveryWakeGivesTheSilentTheirWholeTime`, seed 1 | See [short wakes](bugs/short-wakes-saved-on-burned-relays.md). | A silent relay gets its 13 s. |

The simulation also counts the 89 bytes of a hello with a ticket or a note now. No test needed a change for that.

## Tests that were changed

No limit, workload or seed was changed.

| Test, and seeds that failed | Why it was wrong | Now |
| --- | --- | --- |
| `TestASecondRestoreOfOneBackupGoesOnAboveTheFirst`, 9 of 40 | `sim.Bystander` gave it the replaced phone, which is destroyed, so the new message was never sent. Other seeds passed on leftover mail. | `Bystander` skips destroyed devices, in every test. |
| `TestALifeThatWasNeverShownRunsFromTheNextStart`, 14 of 40 | A power cut keeps some unsynced writes one time in three. The note that the life had begun then survived, so the case was another. | The disk takes no write after the message's own. |
| `TestBothEndsAreRestored`, 8 of 40 | The restore could come before the tenth message's ack had reached an owner. That message then came again, between the lost mail and the new, and a second gap was rightly reported as unsure. | It waits until all ten are delivered. |
| `TestAFileThatShowsAsLostPassesAFullQuota`, 4 of 40 | An offer could come in the seconds in which the recipient still asked. The file then arrived, and was never given up. | Offers are dropped until it is given up. |
| `TestALifeDoesNotRunWhileTheDiskHasYetToTakeTheDelivery`, 5 of 40, and `TestSavedIsNotShownOnTheReceiptOfARelayKnownToBeBurned`, 1 of 40 | One simulated commit in 32 takes twenty times as long. On these slow disks that was longer than the test waited. | The disks are as slow as before, and do not stall. |
| `TestMailThatIsCrossingASlowLinkCountsAsArriving`, 1 of 40 | The message arrived while the question was on its way, so "nothing is coming" was true. | That answer is an error only while the message has not come. |
| `TestNewsOfADeliveryDoesNotComeDownTwoWaysAtOnce`, 2 of 40 | It timed what owners send to entry relays. Two owners may both hear the ack first, and the entry passes on only one. | It times what the entry relays send to the device. |
| `TestARefillGoesAtThePaceOfTheDisk`, 6 of 9 | It counted a chunk that a second source sent again as waiting for the disk, and so saw up to 74 MiB. The store's own count peaked at 48 to 51. | It counts each chunk once, and sees 46 to 50 MiB. Without the pause it sees 95. |

## A second run

We ran the 154 tests that were new or changed since 971443d2, or that had failed before, at several commits from d4eb45fc to 584fc081. The slower a test, the fewer seeds it got:
about 110 had 40 or more, 20 had over 10, and 23 had fewer. Of the 695 others, 559 had 5 seeds, and 135 had one to four. Nothing that changed later was tried.

| Test, and seeds that failed | Cause | Fix |
| --- | --- | --- |
| `TestTheOneHonestRelayOf300IsFoundOnTheLinkThatIsPromised`, seed 201 | [Three faults of the search](bugs/a-quick-link-missed-the-minute-among-300-relays.md). | Four seeds then took 55 s at most. |
| `TestMoreOldLettersThanAPhoneHoldsWaitForTheirTurn`, 1 of 3 | [The first letters were shed](bugs/old-mail-with-the-first-turn-was-shed.md). | They are kept, and the test is harder. |
| `TestAManagerTakesBackWhatARevokedKeyGave`, 1 of 40 | [A farewell overtook the list](bugs/a-farewell-overtook-the-first-list.md). | It is remembered. |
| `TestWhatATeamOfAThousandCostsALink`, 1 of 3 | [One repeat caused many](bugs/one-late-claim-had-all-repeated.md). | None of 9 seeds fails. |
| `TestAReturningSenderSoonLearnsOfManyDeliveries`, seed 401 | The first offer after a start was repeated without its saved letters. Their acks were not followed up until a poll 4 s later. | The repeat names them too. That seed takes 0.8 s, and not 4.8. It has no test of its own. |
| `TestChangesAtTheSameTimeBringNobodyBackAndReachTheNewcomer`, 60 of 60 at 1bcc7362 | Not luck: one sender's news lost its order. | With 5acca7e9 none of those fails, nor any of 600 at d4eb45fc. |
| `TestAShortCommandSearchesTheRosterThatItNowHolds`, 1 of 5 | The test's: the run that imports a roster also found the newest. | That run reaches only its home. |
| `TestACellThatNamesHaveLeftIsNotSettledBeforeTheirOldAcksHaveMoved`, 1 of 5 | The test's: it wanted three owners, where the rule is two. | The third has a second more. |

The first run's two open faults of the search are [fixed](bugs/jitter-made-a-link-seem-thin.md). `TestAFloodedCellKeepsItsRateAndServesQuietSenders` then failed 1 seed of 40.
It now passed 13, which is too few to clear it.

## A third run

With bridges, camps and forward secrecy on, we ran 974 tests on seeds from 501, the cheapest first: 37,221 runs in all. 876 tests had 40 seeds, 70 had 10 or more, and the 28 slowest had fewer.
`TestAFloodedCellKeepsItsRateAndServesQuietSenders` had only 4. Some of the tests ignore the seed. The runs were at three commits from about 12bcd2b3 to 8343c290, and a test that had passed was not run again
at the later ones. The small disk's test in `device` passed 40 seeds too. The models were not run on others.

| Test, and seeds that failed | Cause | Fix |
| --- | --- | --- |
| `TestALetterThatRestedInABackupTakesANewKey`, 503 and 504 | [A saved message was lost](bugs/a-stale-key-left-before-the-time-was-known.md). | In the product. |
| `TestRandomChangesToATeamBringNobodyBackAndEndInAgreement`, 502 | [A restored member never caught up](bugs/a-restored-member-never-caught-up.md). | In the product. |
| `TestFalseRefusalsDoNotKeepASenderSlow`, 4 of 40 | A sender forgot a false rejection only if two receipts came before any retry. Its timeout was a little short, so one liar kept it at a letter a round trip. | An offer in between no longer matters. None of 100 seeds fails. |
| `TestBridgesFindTheOneHonestRelayOfSixty`, 502, and `TestBridgesAreNotCalledWhenTheDevicesOwnNetworkReturns`, 502 and 515 | Faults in the use of bridges. | In the product. |
| `TestPouchesLeaveACourierRoomForTheirReplies`, 516 | A courier kept room for replies to the replies that it held, and so refused a pouch. Our first guess, that a member's old replies stayed, was wrong. | It counts only pouches. None of 60 fails. |
| `TestPouchSendersWarnOfACheatingCourier`, 522 | A courier that was still posting when it came back never said that the round had failed. | It tells its members. |
| `TestDeliveredMailCostsARoundNothing`, 516 | The test's: it allowed six offers for letters in flight, and there were seven. | It allows none once the owners have the ack, and any before. |
| `TestNewsOfADeliveryDoesNotComeDownTwoWaysAtOnce`, 8 of 40 | The test's: it counted the answer to a grant. | It leaves that out. |
| `TestAJumpOfTheClockCostsALifeNothingOnceItsBootHasCommitted`, 13 of 40 | The test's: the kill could keep the commit that it was to lose. | The disk takes nothing then. |
| `TestASearchFromBeforeTheLinkWasUpDoesNotCount`, 520 | The test's: the device found the new roster, and saved under it 30 ms later. | It goes by the roster of that moment. |
| `TestSkippedKeysGoOnlyAfterEnoughConnectedDays`, 517 | The test's: one letter's skipped keys can take two rows. | All rows must still be there. |
| `TestEachModeShowsAndAnHonestRelayShowsNone`, its one seed | The test's: it saw tampering in only two of a receipt's fields. | It also checks the ref. |
| `TestTheOneHonestRelayIsFoundOnALinkThatFellAsTheOthersWereBlocked`, 6 of 28 | The README's [known issue](bugs/a-link-that-slows-as-it-is-blocked.md). | None. |

The tests that these runs left open are in [Tests that failed by chance](bugs/tests-that-failed-by-chance.md).
