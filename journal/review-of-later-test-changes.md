# A reading of the tests that changed from 971443d2 to 84e88780

A fault test is never loosened, and a wrong one is replaced by one as strict. Somebody who wrote none of these changes read every line
that they removed from a test, a check or a storm. This follows [the earlier readings](review-of-the-message-layers-tests.md).
The verdicts come from reading: the product was not mutated. `Test` is left off the names.

## Loosened without need, and restored

| Test or check | What had gone | Now |
| --- | --- | --- |
| `TheDispatchExampleDropsNoMessageAndInventsNoAnswer` | A plain message's place, and a post's team. The new example printed neither, nor that a message has files. | It prints all that a message holds, and the test asks for the place and the team. |
| `ANewRelayVouchesOnlyWithEveryCard` | All of it. `Keepers` judges a relay's status now and then, and not its word to other relays as it leaves. | `ANewRelayVouchesOnlyWithEveryCardThatItsCellKeeps` |
| `Fickle`'s excuse for a refused letter | A late refusal of the garbled sealing also excused the sound one that had since been saved. | The excuse ends for good with that saving. 600 fresh seeds pass. |
| `APollNamesTwoLettersAndGoesOnWhileAcksCome` | The next offer had to leave at once, and could then wait for any time. | It has a second. |

## Weaker, and rightly so

| Test or check | Why |
| --- | --- |
| The expected failure for N9, deleted | It never passed, and [no window can mend it](bugs/a-slowed-link-that-drops-nothing.md). The threat model states it. |
| Those for liars, no UDP and lost datagrams at 2 kbit/s | They never passed. The table's rows must, on faster links. Its liars are harder, since they claim a size just under the true one. Its mesh is a star. |
| `OldMailThatALostStoreMayHaveSealedAnewIsKeptAndMarkedLate` | It expects a marked copy, where the expected failure wanted none. [The two histories](bugs/old-mail-sealed-anew-repeats.md) do leave the same state. The case that passed is unchanged. |
| `AStoreThatTheLastReleaseHasUsedSinceIsSound` | After a kill and a turn on 2.0.0 it wants a warning, since a lost log looks the same. Every row must be there, none may be named as lost, and without a kill there is no warning. |
| `Fickle`'s gap and `late` after a garbled letter | They need that very letter to have reached that phone 55 s before, and a gap in its place. |
| `noteTaken`, `ackIsLost`, `fillsUnprovenGap`, `noteFinal`, `longestCommit`, and the two steps of `Harsh`'s operator | Each is as narrow as the earlier file says. `noteTaken` believes the store's own count of its restores, as it did its status, so other tests must show that a restore is found. `noteFinal` also excuses an ack that only the third owner got too late. |
| `ACellThatNamesHaveLeftIsNotSettledBeforeTheirOldAcksHaveMoved` | Settling needs two new owners. The third must still have the acks a second later. |
| `overload`, in `shedding_test.go` | A slow sync is no longer an overload, so the disk now claims a backlog that it does not have. The limits are the same, but these tests no longer show that an overload is noticed. |
| `ARelayThatIsSilentIsDialledBeforeThoseThatLie`, `ARushOfDialsIsTakenBackWhenADatagramShowsAJam` | Each follows a new rule that has its own test: 3 s of repeats before a dial, and two cellmates' word for a jam. |
| `ARestoredManagerCanTakeBackWhomAFastPhoneRemoved` | She must first see the removal. It also requires that she does not undo it blindly. |
| `ListsThatCouldMisleadDoNotParse` | Order and repeats cannot mislead, since members are now merged into a sorted set. |

## As strict, or stricter

| Test or check | Verdict |
| --- | --- |
| The expected failures for N8, N10, the survey, part of a body, a cancelled text, files that are away, a lost log and a moving mailbox | Each is an ordinary test with the same case, or more. |
| `Upgraded`, `handon.go`, `flags.go`, `checkGap`, `checkSkipped`, `clocksHideOrder` | Stricter. |
| `PublishCards` | Stricter: a first card goes only to its owners. |
| `ALyingMemberChangesNoListAndDelaysNone` | The same. Another's farewell is now a true removal. An older list is still tried by `AnOlderListOfTheSameKeyUndoesNoRemovalAfterADisowning`. |
| `AReplacedManagerOverrules...`, `AStalePoster...`, `AStrangersList...`, `AVoidCard...`, `disownAndAdopt` | The same verdicts, on members and not on versions. The forged change's signature is still good, so only its card can stop it. |
| `ALongTextWhoseFilesAreAway...`, `AnOutboxGoesOnWithoutItsDamagedMessage`, `AnUnsentMessageThatHasLostItsText...` | Stricter, or the same: the text must now arrive. |
| `InALargeRosterADeviceThatStartsVisitsNoRelay` | Its forerunner forbade the roll, which now runs at every size. |
| `AStormOfCallsEndsByItself`, `AFormerKeysAckCounts...`, `AFrameThatIsKeptKeepsNoPadding`, `FullestBundleFits`, the model of letters | Each has more cases. |
| `ALostPhonesMailIsNotWantedAgainOnceItIsPurged` | Stricter: it required a false claim to hold the mail. |
| `ReleaseUpgradesEachEarlierOneUnderLoad` | It waits until phones can still reach a relay. The verdict is the same. |
| `ATagIsTheStandardHMAC`, deleted | The code that it checked is gone. |

The rest only follow new names and types.
