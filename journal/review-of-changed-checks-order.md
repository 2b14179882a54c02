# Changed checks of order, roll calls, teams and the page

An independent review of what was changed or removed between 941eedbb and 069bf35c. [The authors' reasons](changed-scripts.md) are on their own page. Tests that were only added are left out.

## Weaker

| Check | What now passes | What would mend it |
| --- | --- | --- |
| `checkLate`, on `may_repeat` | Any message at a replacement, for good, even one that was written after the old phone had ended. `cameUngreeted` is set by any copy of a letter at any phone, and never cleared. | Allow the mark only on mail that a former phone could have had. Keep `cameUngreeted` for each device and run. |
| `checkOrderByName` | `order_unknown` in place of `late` whenever a letter calls its own time a guess. The check reads that with the product's `letter.Writing`, so a sender that always said so would pass. It is stricter in that two wrong clocks no longer excuse a missing mark. | Decide from what the sender had heard. |
| `judge` in `model/letters` | A false `late` in every world with a copied sender and a fast date. It is not among the authors' reasons. | Excuse it only where one of the two letters has that date. |
| `TestASavedBodyIsWaitedForOnTheThinnestLink` | A liar that denies a saved body while the third owner is down. The text kept its place, and [is now overtaken](bugs/a-liar-trickles-an-unsaved-body.md). That takes two faults in a cell. | Keep the old steps too, and require that the text still comes, marked. |
| `TestShortWakesOnAThinLinkShowSavedBesideASilentRelay` | It is expected to fail, so nothing notices if all seeds do. | Require that some seed passes. |
| `TestATextInAFolderThatIsPutBackByHandIsMarked` | `order_unknown`, where the open bug asked for `late`. The promise is only of a mark. | Nothing. |
| `bug-team-managers-decline-reaches-no-member` | It was deleted, and still fails: a member who was away cannot post until she chooses, though a manager has declined. [That is a stated limit](bugs/a-managers-decline-reached-no-member.md). | Keep it, with her choice as a step. |

## As strict, or stricter

| Check | Verdict |
| --- | --- |
| `checkOnceByName`, and the excuse for a repeat in `read` | Stricter. |
| `checkGap` | It allows one more gap, only `unsure`, and only where a letter was truly left behind or the name was robbed. |
| `TestOneWrongClockExcusesNoDisorder`, `TestWrongClocksThatASenderNeverHeardExcuseNoDisorder` | They tested an excuse that is gone. |
| `TestADateThatWasGuessedTooHighIsForgotten`, and the model's limit on such a date | Stricter. The limit became a rule that is shown to be needed. |
| The open bugs on a liar's body, a replay at a start, the last holder of a body, wakes of 6 s, a fast clock, a made-up roll call and a long history | The same steps, which must now pass. |
| The test of a stolen phone's newcomer | It must now pass, after a restart too. It posts as a user does. |
| `broken` in the inbox's rig | As strict: its letters mean what they meant before zero became a guess. |
| Four more uses of `hideCancels` | As strict. They keep the old fault in reach, and assert the same. |
| `TestABreakLastsUntilANewMessageIsAcknowledged` | As strict. Its relays answer one more question. |
| `TestARevokedKeyRemovesNobodyThroughAMembersPhone` | As strict. Both devices still judge the change unaided. |
| `TestRandomForgeriesRemoveNobodyFromATeam` | Stricter: nobody may come back. |
| `isWarranted` | It judges a new kind of doubt by the old rule. |
| The step "hears from" of the teams' model | As strict. The step that was dropped gave the same state, or none that was new. |
| `TestThoseWhomAStandbyAddsHideNobodyWhomItsLostStoreAdded`, `TestNoHistoryCostsMoreThanTheBounds` | Stricter, by one case each. |
| `TestASendIsStoredOnceThoughItsAnswerIsLostOrThePageReloads` | As strict. It loses the answer of the call that the page now makes. |
| Four rigs of `cases/lib` | Only their openings changed. |
