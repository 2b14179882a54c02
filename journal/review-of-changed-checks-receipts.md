# Review of the changed checks on receipts and order

An independent reading of the tests, simulation checks and [changed scripts](changed-scripts.md) that were altered between 1237e8bb and b80bc91f.
It follows [the review of those on mail](review-of-changed-checks-mail.md), which missed no entry that was added to that list since 17cefac5. Older entries were not checked again.

## Weaker

| Check | What it has lost |
| --- | --- |
| `TestNoGapIsSuspectedWhereTheOwnersKnowThatThereIsNone` | By design, its successor requires an `unsure` gap where nothing is lost. It does forbid a second one after a restart. |
| `TestAnOwnerThatListsWhatItDoesNotBringIsSoonAway` | By design, one owner may hold a letter for 55 s, and not 8. Its successor forbids a wait for the next name. |
| `TestAListOfNamesThatIsInDoubtIsRefused` | By design, two words under a heading are no longer refused. |
| The three `TestTheKeysOf...`, and `TestAFolderGivesBackTheRoomOfDeletedMail` | By design, they allow twice the bytes. The first three do not count `secrets.db`. |
| The random tests of teams (`answerDoubts`) | Lists need agree only once each user has settled every doubt, and always rightly. No bound on doubts was added there. |
| `crew.set` and `setNamed` (`setAnyway`) | They accept the list and try again on any `ErrOldList`, so tests that use them no longer notice a needless refusal. |

## As strict, or stricter

| Check | Verdict |
| --- | --- |
| `TestSavedTakesTwoOwnersReceiptsForEachLetter` | Stricter. A later letter's receipts save nothing, and the offer is required. |
| `TestReceiptsDoNotPairAcrossAnOwnersRestart` | As strict. Receipts no longer have positions. |
| `TestAnAckDeliversOnlyItsOwnMessageAndTheLostOnesAreChased`, and the three altered tests of `outbox/seal_test.go` | As strict. The set-up gives each letter its receipts. |
| The model of letters | Stricter. The excuse for a skipped letter is gone, and two worlds are added. |
| `TestRetriesSlowDownOnlyOnceEachRelayHasBeenTried` | As strict. It compares the same three retries. |
| `TestOneBadOrMissingFileOfTheCredentialsCostsNothing` | Stricter. It adds a file that cannot be read. |
| `TestNeitherAThiefNorALiarHoldsAReplacementsMailForOverAMinute` | Stricter. The upper limit stays, and the lower one has lost its exception. |
| `TestAWaryPhoneWaitsForTwoOwnersThatAreLinkedThoughTheyAreSlow`, `TestPositionsAreVoidIfMailCameBeforeTheSign` | As strict in their verdicts. The set-up allows for one more reply, or greeting. |
| `sim/saved.go`, `sim/byname.go`, `sim/repeats.go` | Stricter. They add checks of acks on disk, of false marks, and of late repeats with no mark. |
| `sim/lives.go` | Stricter. It counts only wrong relays that the phone has met, each once, as the last review asked. |
| `TestADismissalBringsBackNobodyWhomANewPhoneLeftOff` | Stricter. It was briefly expected to fail, and must now pass 40 seeds. |
| `forger.succeeded` | About as strict. Its excuse now needs a manager's signature, and lasts once it is earned. |
| The model of teams | Stricter. It also looks for `ThiefTook`. |
| `TestATeam`, `TestEveryTeamOfAColumnIsSetAndThenChanged`, `TestAReplacedMemberGetsTheListsOfAllItsTeams`, `page.load` | As strict. A step, a bad name or an exact count differs. |
| `TestARestoredCallersTableSaysWhomItLacks` | Stricter. It also requires the remark. |
| The tests that call `LoseKeys` in place of `Empty` | As strict. That is the old fault under a new name. |
| `emptyDevice`, `noteKeyless` | Stricter. An emptied store may refuse only what it had received. The old fault comes half as often. |
| `examine`, in `seizure_test.go` | As strict. It searches `secrets.db` too. |
| `TestAGrantThatRanAheadIsUsedUntilTheNextComes` | It has only moved to another file. |
