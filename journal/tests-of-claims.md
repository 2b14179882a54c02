# Which test holds each rule and claim

The manual was read claim by claim, and each was paired with a test, so that none rests on prose alone. This is that list, as of 2.0.0.

| [Rule](../docs/architecture.md#the-rules) | Tests | Workloads |
| --- | --- | --- |
| 1, succession | `TestSuccessionUndoesATheft`, `TestSuccessionWinsBackDevicesFromAThief`, `TestADeviceSleepsThroughThreeSuccessionsAndEveryRelayItKnew` | `lost-root` |
| 2, one number, and forks | `TestVectors`, `TestTwoRostersUnderOneVersionRaiseAnAlarm`, `TestForkEvidenceVerifiesByItself` | |
| 3, verify, store, act | `TestNothingUsesARosterBeforeItIsStored`, `TestRejectedInputLeavesNoTrace`, `TestDamageIsNeverAFreshStart` | |
| 4, time | `TestClockTurnedBackGainsNothing`, `TestFloorOutlastsReboots`, `TestSleepPastExpiryWithTheClockSetBack`, `TestARebootWithTheClockBehindSendsNothingBeforeAFreshnessProof`, `TestNoWrongClockBlocksMailForGood` | `clocks` |
| 5, the signer | `TestSignerLinksNoNetwork`, `TestOneVersionIsNeverSignedTwice`, `TestNothingIsReleasedUnloggedOrUnverified`, `TestRemovedKeysNeverReturn` | |
| 6, freshness proofs | `TestAFrozenDeviceKnowsItAndStopsAtExpiry`, `TestARosterFindsAnyHonestPath`, `TestASweepStillFindsOneRelayAmongMany`, `TestLiarsThatDoleOutRostersDoNotRestartASweep`, `TestMailIsDeliveredButNotSavedWhileTheOtherOfTwoCellsIsDown` | `freeze`, `seized-cell` |
| 7, saved is proven | `TestTwoBurnedKeysCannotShowSaved`, `TestAReceiptFromTheFutureWaitsForItsRoster`, `TestAFailingDiskGivesNoReceipt`, `TestSavedIsNotShownOnTheReceiptOfARelayKnownToBeBurned`, `TestAReceiptFromBeforeALostDiskPairsWithNoneFromAfter`, `TestProofsHoldOnlyBetweenTheirPair` | `seized-cell` |
| 8, no gaps | `TestNoReceiptLeavesAGapBehindIt`, `TestMailIsNotSavedBehindWhatTheRelaysHaveForgotten`, `TestMailIsNotSavedBehindAnAckThatOnlyALiarHas`, `TestALaterReceiptDoesNotCoverMailWhoseSavingWasTakenBack` | `hostile` |
| 9, custody | `TestMailFollowsItsMailbox`, `TestAMailboxMovesAwayAndBack`, `TestASecondHandOffToTheSameCellNeedsNewReceipts`, `TestOwnersUnderAnOlderRosterCannotTakeCustody`, `TestMixedVersionsStrandNothing`, `TestSavedMailHasNoTimeLimitAndWhatIsSetAsideHasOne`, `TestWhatAnEntryRelayLeftOutIsRepairedInOneRound` | `away-and-back`, `mixed-window` |
| 10, refuse, never drop | `TestAFullQuotaRefusesAndHarmsNobodyElse`, `TestAFullMailboxStillTakesTheLetterThatItWaitsFor`, `TestTheReserveIsNoWayRoundAQuota`, `TestAFullDiskRefusesNewMailServesOldAndResumes`, `TestSavedMailHasNoTimeLimitAndWhatIsSetAsideHasOne`, the audit | |
| 11, catch up first | `TestARelayThatLostItsDiskIsNotSettledBeforeBothCellmatesHaveFilledIt`, `TestDamageAtStartIsSetAsideAndRefilled`, `TestARoundOffersOnlyWhatHasChanged` | `bad-disks` |
| 12, the recipient decides once | `TestARecipientThatLosesPowerAtAnyMomentDecidesOnce` | `burn-at-peak` |
| 13, restored devices | `TestAllMailOfASenderThatIsRestoredTwiceArrives`, `TestARestoredRecipientGoesOnAndReportsTheGap`, `TestARestoredSenderPutsNoOldMailBehindNew`, `TestALiarPutsNoOldMailBehindNew`, `TestAGapSwallowsNoMailThatOnlyLooksOld`, `TestARelaysStateForAPairStaysBounded` | `restore` |
| 14, the sender's copy | `TestLosingAWholeCellCostsOnlyTimeIfTheSenderReturns`, `TestMailBehindLostLettersIsSavedOnlyWithThem` | |
| 15, thin links | `TestALargeBodyOnAThinLinkHoldsUpNothingAndResumes`, `TestAStreamOfTextsThatFillsALinkStarvesNoLargerMessage`, `TestSavedMailIsNotUploadedAgain`, `TestTheLargestBodyArrives` | `photo`, `field-links` |
| 16, one budget | `internal/endpoint/budget_test.go`, `retry_test.go` | `thin-start`, `thin-roster`, `full-outbox`, `silent-home` |
| 17, two ways | `internal/endpoint/twoways_test.go` | `field-texts`, `field-loss` |
| 21, deleted means gone | `TestASeizedFolderGivesAwayNothingDeletedOrExpired`, `TestWhatIsDeletedCannotBeRecoveredWithTheKey`, `TestADeletionSurvivesAPowerCutAtAnyStep`, `TestAConversionSurvivesAPowerCutAtAnyStepAndLeavesNoPlainText`, `TestAChangeOfSecretSurvivesAPowerCutAtAnyStep` | |
| 22, files vanish, fill up or are damaged | `TestNothingIsConfirmedIntoFilesThatAreGone`, `TestReadsThatFailForAWhileCostNoStore`, `TestDamageCostsOnlyTheMailThatItHits`, `TestOnlyTheMessageThatDoesNotFitWaits`, `TestMailSavedOnStandInsOutlastsTheReturnOfTheVolumes`, `TestReadsThatFailForAWhileCostNoRow` | |
| 22, a device's folder goes back or runs twice | `TestPositionsGoOnAboveThoseOfALostFolder`, `TestAScriptGetsAnErrorWhenLiarsHideTheRollback`, `TestOrderHoldsAcrossAChangeOfFolder`, `TestAReplacementGetsOnlyWhatTheOldPhoneHadNotAcknowledged`, `TestTwoCopiesOfADeviceAreFoundWithoutAStorm` | `restore` |
| 24, what is not understood | `TestAMessageThatCannotBeReadIsKeptReportedAndReadOnceAfterAnUpgrade`, `TestLabelsThatDoNotParseAreKeptUpToABoundAndAllReported` | |

| The manual says | Tests |
| --- | --- |
| "Safe to burn" and "safe to destroy" are true | `TestAReplacementIsNotSettledWhileTheOnlyCopyIsPaused`, `TestTheVerdictOnAReplacedCellOutlivesItsRelays`, `TestAHandOverIsNotCreditedToANamesake`, `TestWritingOffASeizedCell` |
| Verdicts survive an operator's slips | `TestBurnsInARowAreNotCalledSafe`, `TestNoVerdictRestsOnRelaysWithoutTheirVolumes`, `TestARelayThatRunsTwiceSaysSoAndMakesNoStorm`, `TestARosterUndoesTheLiveOneJustIfItsSignerMissedAChange`, and `TestHarsh` |
| No limit can block a burn | `TestBurnSignsWithEveryListFull`, `TestFullestBundleFits` |
| A successor key signs one record of each generation | `TestSuccessionGoesOnAfterABreak` |
| A mirror takes only newer rosters, and neighbours find each other | `TestAMirrorFollowsRelaysAndTakesOnlyNewerRosters`, `TestAMirrorServesOnlyWholeRosters`, `TestOneFalseAnswerDoesNotHideAMirror`, `TestARosterReachesADiscoveredNeighbour` |
| Rosters, requests and invitations survive e-mail | `TestARosterSurvivesPasting`, `TestARequestSurvivesMail`, `TestAnInvitationSurvivesPeople` |
| A crash takes back no state that was shown | `TestACrashTakesBackNothingThatTheOutboxShowed`, the audit |
| A power cut loses nothing that a store confirmed, and damages none | `TestAPowerCutAtAnyStepLosesNothingConfirmed`, `TestWhatIsReadableAfterARestartIsSynced`, `TestATornCommitThatReadsWholeLaterStaysOut`, `TestADiskThatFillsAtAnyStep`, `TestAPowerCutAtAnyStepKeepsWhatWasConfirmed`, `TestOneFailureAnywherePoisonsNothing`, the audit |
| A damaged store is noticed | `TestDamageIsNoticed`, `TestDamageToAnyEarlierCommitIsReported`, `TestDamageFoundWhileRunningIsSetAsideAndRefilled`, `TestTheBackgroundReadFindsDamageThatNobodyAsksFor` |
| A device on a full disk says so, and resumes | `TestAFullDiskEndsASendAndIsNamed`, `TestADeviceThatCannotStoreARosterSendsUnderNeither`, `TestMailGoesOnAsSoonAsItsRecipientsDiskWorksAgain`, the audit |
| Delivered mail gives its space back | `TestSpaceComesBack`, `TestAStreamOfDeliveredLettersLeavesNothingBehind` |
| A slow relay costs a device one wait, and loses the lead | `TestASlowRelayDoesNotKeepTheLead`, `TestOneRelaysLateProofsDoNotRaiseTheRetryTimeout` |
| A link reaches only the key that the roster pins, through a proxy if need be | `TestAWrongKeyIsRefused`, `TestLinksPassThroughAProxy`, `TestTheEnvironmentLeavesOutLoopbackAndNoProxy` |
| `publish` and `status` are not fooled by one relay | `TestALiarCannotForgeOrStall`, `TestAnOldOrForkedRosterIsNotReportedPublished`, `TestOneLiarCannotInventDevicesOrVersions` |
| A card is published at two relays, a revocation outlives them, and only an enroller can list devices | `TestCardsNeedTwoHomeRelays`, `TestARevocationOutlivesEveryRelayThatHeardIt`, `TestDevicesAreNamedOnlyToAnEnroller` |
| Adding a cell moves only its share of mailboxes | `TestPlacementIsEvenAndMovesOnlyOneCellsShare` |
| One relay of another cell is enough to work through | `TestADeviceWorksThroughAnotherCellsRelay`, `TestACarrierCannotStandInForTheFarRelay` |
| A lost phone is cut off, and its mail goes to the replacement | `TestRevokingASenderStopsUploadsButNotWhatWasSaved`, `TestMailForALostPhoneIsSealedAgainForItsReplacement`, `TestAReplacementNeverSharesASecretWithTheLostPhone` |
| A stolen phone cannot recall saved mail | `TestAThiefCannotRecallSavedMail`, `TestAThiefCannotRecallSavedMail`, `TestAThiefCannotSpoilALetterThatMoves` |
| A sender that signs falsely harms only itself | `TestASenderThatTagsAFalseSignatureHarmsOnlyItself`, `TestAFalseSignatureHarmsOnlyItsSendersLaterMail` |
| Signatures are judged alike, alone or in a batch | `FuzzVerifyIsZIP215`, `TestABatchOfAnySizeFindsOneFalseSignature` |
| A person is asked before a risky step | `TestAPersonIsAskedBeforeARiskyStep` |
| Enrollers can be retired or disowned | `TestARetiredEnrollersDevicesReceiveAndSendAgainOnceReissued`, `TestADisownedEnrollersCardsAreVoidUntilReissued`, `TestMailUnderAVoidCardFollowsItsMailboxOnceTheCardIsAdopted`, `TestCardsThatCameBeforeTheirEnrollerAreShownAgainWithItsRoster` |
| A revoked key stays revoked, whatever operators do | `TestOffice`, `sim/revocation_test.go`; with `-tags long`, `TestEachClauseIsMissedIfTakenOut` |
| A list is enrolled whole, and two enrollers do not give out one name | `TestAListIsTakenWholeOrNotAtAll`, `TestADeskRespectsAnothersCards` |
| `join` refuses another network, and can be run again | `TestJoinRefusesTheWrongPass`, `TestAJoinCutShortCanBeRepeated` |
| An invitation serves one device, and no relay | `TestAnInvitationServesOneDevice`, `TestARelayCannotUseWhatItCarries` |
| A send with an id is safe to repeat | `TestFromInitToInboxWithoutADaemon`, `TestARepeatReportsTheFirstMessageEvenToAnUnknownName`, the audit |
| A send to a list reports each name once, and a bad call stores nothing | `TestAlert`, `TestAlertReportsEachRecipientOnce`, `TestBadCallsStoreNothing` |
| A reader is told of a gap, or that it has fallen behind | `TestInboxNamesWhatARestoreLost`, `TestAWatcherThatFallsBehindIsTold` |
| Commands share a device's folder, which only its owner can read | `TestCommandsShareAFolder`, `TestOnlyTheOwnerCanReadTheFolder` |
| No command writes over a key | `TestNoOutputReplacesAKey` |
| A daemon keeps its process id | `TestADaemonKeepsItsProcessAndDiesWithItsSupervisor` |
| A phone syncs in the background | `TestABackgroundSync` |
| The console changes nothing, and `status --check` warns in time | `TestThePageIsReadOnlyAndEscapesErrors`, `TestWarnings` |
| A relay shows a full disk, and gives up its ballast | `TestAFullDiskRefusesShowsAndRecovers`, `TestTheBallastMakesRoomForCommitsAndComesBack` |
| The local pages admit only their link's holder, and photos lose their metadata | `TestOnlyTheLinksHolderGetsIn`, `TestAConversation` |
| No peer can crash or stall a relay | `FuzzRelay`, `FuzzDecode`, `FuzzShorthandFromAnyPeer`, `TestAPeerThatNeverReadsIsClosedAndBlocksNobody`, `TestAFloodOfHandshakesIsShedAndDelaysNobodyElse`, `TestCallersThatHaveHungUpHoldNobodyUp`, `TestRecordsThatBringNoTextEndALink`, `TestAStrangersFramesAreDecodedAFewAtATime`, `TestARelayDropsADeviceThatIsSilentForThreeMinutes`, `TestAnIdleTunnelIsClosed`, `TestPolled` |
| Strangers' memory is bounded, and a full relay keeps room | `TestStrangersHoldNoMoreThanTheirBound`, `TestStrangersRostersAreCheckedOffTheLoopUnderOneBudget`, `TestDevicesAndIdlersLeaveRoomForRelaysAndOperators` |
| Links look like HTTPS, pass proxies, and show a key only to its relay | `TestALinkBeginsAsHTTPSDoesAndStaysSmall`, `TestALinkCrossesWhateverEndsHTTPS`, `TestEveryConnectionTakesTheProxy`, `TestOnlyThePeerThatWasDialledSeesOurKey` |
| `doctor` names the cause | `TestDoctor`, `TestDoctorTakesTheDaemonsProxyAndNamesItsError` |
| The runbooks and the alert rules work as written | `TestRunbooks`, `TestAlertRules` |
| Later versions read today's files and frames | `internal/testkit/formats`, `TestEveryFieldSurvivesAndLaterFieldsAreIgnored` |
| A release is reproducible, and has no lab code | `TestReleaseIsReproducibleAndItsPackageWorks`, `TestProgramsLinkNothingTheyShouldNot` |
| A release carries the licences of what it links | `TestNoticesNameJustWhatIsLinked` |

[Another page](roster-attacks.md) lists the known attacks on signed metadata, each with its tests.

## The tests that try each promise hardest

| Promise | Tests | Workloads |
| --- | --- | --- |
| The main job: once and in order, at peak, through a burn | `TestDayOneAndABurn`, `TestRandom` | `burn-at-peak`, `fleet-burn-storm` |
| A kill, pause, cut or restart costs only time | `TestRandom`, `TestHarsh`, `TestAFleetComesBackFromABlackout`, `TestAPowerCutOfAWholeCellAtAnyMomentLosesNothingSaved`, `TestMailIsSavedSoonAfterACellsPowerReturns`, `TestAnOverloadedFleetRecovers` | `random`, `cell-outage`, `fleet-machines` |
| P1: only signed, newer rosters, across crashes | `TestVectors`, `TestRollbackIsRefusedAfterRestart`, `TestPowerCutAtEveryWrite` | `freeze`, `hostile` |
| P2: saved mail arrives once and in order, with a liar in every cell | `TestALiarInEveryCellStopsNoMail`, `TestSavedMailOutlivesItsSenderAndAllThreeRelays`, `TestAPowerCutAtAnyStepKeepsEveryReceiptedLetter` | `hostile`, `burn-in-turn`, `bad-disks` |
| P3: the roster within 60 s by any honest path, and no more writes to a burned relay | `TestARosterFindsAnyHonestPath`, `TestTheOneHonestRelayIsFoundThoughAllOthersVouchForAStaleRoster`, `TestTheOneHonestRelayOf60IsFoundOnTheLinkThatIsPromised`, `TestARosterImportedOnOneDeviceReachesEveryone`, `TestLinksThatDieSilentlyAreReplacedInTimeForABurn`, `TestARelayDestroyedBeforeItsBurnIsNotNeededOrDialled`, `TestLettersThatHaveNotLeftAreDroppedWithTheLink`, `TestAFleetComesBackFromABlackout` | `path-relay`, `path-mirror`, `path-neighbours`, `via-devices` |
| P4: no send after expiry, and no falling back | `TestAnExpiredRosterStopsSendingUntilTheNext`, `TestAFrozenDeviceKnowsItAndStopsAtExpiry` | `freeze`, `expiry` |
| A relay cannot forge or spoil a message | `TestNoChangeToAnUploadSpoilsSavedMail`, `TestAnUploadIsTakenOnItsTagOrElseOnItsSignature`, `TestALiarCannotSpoilALetterThatItHandsOn`, `TestNoBitOfALetterCanChangeUnseen`, `TestNoBitOfAnAnswerOrAClaimCanChangeUnseen` | `hostile` |
| Only managers change a team, no removal is undone unseen, and P2 holds for posts | `TestRandomChangesToATeamBringNobodyBackAndEndInAgreement`, `TestRandomCutsOfATeamBringNobodyBackAndEndInAgreement`, `TestPostsArriveOnceInOrderAndUnderOneIDPastALiarInEveryCell`, `TestAReplacedManagerOverrulesTheThiefOfItsLastPhone`, `TestALyingMemberChangesNoListAndDelaysNone`, `TestAStrangersListGivesNoContactsAndTakesNoName` | |
| A roll call hides no call for help, and shows no doubtful answer as safe | `TestRollCalls`, `TestAnOldSafeFromABackupHidesNoLaterHelp`, `TestARevocationEndsSafetyAndHidesNoCallForHelp` | |
| Only a desk gives a desk's display name, and relays cannot read it | `TestNobodyButTheDeskGivesADesksDisplayName`, `TestADesksDisplayNameTravelsSealedAndOnceToEachPhone` | |
| P2 holds through bridges, and P3 on a fast enough link | `TestBridgesKeepThePromisesWhileServersFail`, `TestBlockedDevicesComeBackAndFollowABurn`, `TestBridgesThatLeadOnlyToLiarsHideNoBurn` | |
| In a camp, mail arrives once and in order, and P4 holds | `TestCampKeepsItsPromisesWhileEverythingFails`, `TestCampOutlastsACourierThatCheats`, `TestNothingLeavesNearbyAfterExpiryOnOneSlowClock` | |
| Forward secrecy costs no saved mail | `TestProtectedMailOutlivesItsSenderThroughARestoreOfEitherEnd`, `TestAsksAndGrantsLeaveNoGap` | |
| P2 holds for attachments | `TestASavedPhotoOutlivesItsSenderAndEveryOwner`, `TestALiarCannotSpoilOrStopAPhoto` | `team-posts` |
| Relays never see a body | `TestOnlyItsRecipientOpensALetter`; `TestSavedMailOutlivesItsSenderAndAllThreeRelays` and the audit search their disks | |
