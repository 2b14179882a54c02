# Tests of old mail and of upgrades, and what took their place

`legacy` is `internal/endpoint/legacy`, and `formats` is `internal/testkit/formats`.

| Gone | Its promise is now kept by |
| --- | --- |
| `TestReleaseUpgradesTheLastOneUnderLoad`, `TestReleaseRollsOnFromTheSecondUnderLoad` | `TestReleaseUpgradesEachEarlierOneUnderLoad` in `e2e`, for all three releases. Mixes of old and new peers are gone with the old wire. |
| `TestAThiefAndALiarCannotSpoilASavedLetter`, `TestAThiefAndALiarCannotSkipASavedLetter`, `TestAThiefCannotMakeASavedLetterLookLikeARepeat` | For old letters, `TestAThiefSuppressesNoOldLetter`, `TestAThiefsHeaderSkipsNoOldLetter` and `TestTwoTextsInOnePlaceAreBothShown` in `legacy` |
| `TestALetterThatIsFalseAtEveryOwnerIsCounted` | `TestALetterThatDoesNotOpenIsRefused` and `TestALetterWaitsUntilItsPredecessorHasComeOrCannot` in `legacy`, and `TestOldMailDoesNotWaitForGoodForATurnThatNeverComes` in the simulation |
| `TestKnownALetterOfASenderThatWentBackComesBesideADeadRelay` (N14), `TestALetterWhoseGuardTheLastReleaseDroppedArrivesWhole` | `TestTheLettersOfASenderThatWentBackArrive` in `legacy`, an ordinary test |
| `TestKnownATextThatTheLastReleaseSentDoesNotComeAgainOnceDeleted` (N14), `TestAMessageInASegmentThatTheLastReleaseBeganComesOnce` | `TestATextThatHadNoSaltDoesNotComeAgainOnceDeleted` and `TestWhatWasTakenBeforeTheUpgradeIsNotShownAgain` in `legacy`, ordinary tests |
| `TestKnownACellThatIsRetiredOntoTheLastReleaseRepeatsNoFile` (N21) | No cell can be retired onto an old release. For old acks, `TestARetiredCellIsNotSettledBeforeItsOldAcksHaveMoved` in `relay/legacy`. |
| `TestARecipientRestoredBetweenPartsShowsNoHalfOfABody` | `TestAPhoneThatWasRestoredBetweenPartsShowsNoHalfOfABody` in `legacy` |
| `TestADeletedBodyLeavesNoPartOfAnEarlierSealing` | `TestABodyThatComesWholeLeavesNoPartOfAnEarlierSealing` in `legacy` |
| `TestKnownTheBeginningOfABodyThatCanNeverEndIsErased` (N26) | `TestTheBeginningOfABodyThatNeverEndsCanBeDeleted` in `legacy`, and `TestHalfAMessageIsListedUntilItsRestComes` in `formats`. The old test wanted the parts erased by themselves. They are the only copy, so the user erases them. |
| `TestAPositionWhoseMessageTheFirstReleaseDeletedStaysGood` | `TestAPositionWhoseMessageAnEarlierReleaseDeletedStaysGood` in `formats`, on the released folders |
| In `formats`: the old sets' frames and links, and their answers for the old proofs | `TestTheMailFramesOfTheOldWireAreUnknown`, `TestOldLettersAndClaimsStillProveThemselves`, and `TestALinkSpeaksTheNewestVersionThatBothEndsKnow` in `platform/live`. The old checks apply again from the next set. |
| Two cases of desks of 2.0.0 in `relay/cards`, and hand-overs by name in `operator/ops` | Those desks and relays are refused. The same tests of verdicts now give hand-overs by key. |

`TestASetHasEveryTableAndCommitsToReplay` now sees the devices of 2.0.0 and 2.1.0 after their conversion, so it no longer
expects the tables that the conversion deletes.

A second reading found three checks that had no successor, and added them: that a list's id refuses another text after the
upgrade, that a thief's header skips no saved letter, and that the next body arrives after half of one was lost. The tests of
thieves are now unit tests with a fake inbox. `TestUpgraded` in the simulation has liars, and no thief.
