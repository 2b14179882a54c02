# Review of the changed checks on camps, bridges and teams

An independent reading of [the changed scripts](changed-scripts.md), and of the tests and simulation checks that were altered between b80bc91f and 941eedbb.

## Weaker

| Check | What it has lost |
| --- | --- |
| `TestRandomForgeriesRemoveNobodyFromATeam` | It no longer checks `cameBack`, and sends a forgery only while no fault is under way. It has gained a real bystander, and fails if no forgery was sent. |
| `TestSavedTakesTwoOwnersReceiptsForEachLetter`, `TestReceiptsBehindAnAckSaveNoEarlierLetter` | By design, a later letter may be `saved` before an earlier one. Each still needs its own two receipts, and the second test has gained a crash. |
| `bug-known-restored-phone-is-cut-off-with-no-block` | By design, the user now answers `bridge direct`, at the line that the script had marked for that. |

## As strict, or stricter

| Check | Verdict |
| --- | --- |
| `bug-ways-second-desks-pass-forgets-only` | As strict. It removes only the first phone's pass, and a refusal must still write none. |
| `TestPouchesLeaveATextThatIsTooLongFreeToCancelAndSayWhatWaits` | Replaced. It required the wait for a link, which is gone. |
| `seized.txtar` | The same words are required, now of `status`. This script no longer requires them of `publish --wait`. |
| `TestScripts`, `TestASeizedFolderGivesAwayNothingDeletedOrExpired`, the rehearsal's paths | As strict. Only the set-up, or the limit against a hang, has changed. |
| `TestLocationsAsPeopleGiveThem` | As strict. `1.2S,36.8E` is no longer refused, and six doubtful forms are. |
| `TestABackupsTextIsLateThoughTheRelaysNeverTimedIt`, `TestAnOverloadedCellRationsChunksAndSaysWhenToReturn` | As strict. Their steps and bounds have moved into shared functions. |
| `TestThoseWhomAStandbyAddsHideNobodyWhomItsLostStoreAdded` | Stricter, by a second order of events. |
| `answerDoubts` and `acceptOldList`, in the tests of teams | Stricter. A doubt needs a cause, and a restored list must first be refused. |
| The console's tests of bridges and of an offline person | Stricter for bridges, which now have real gates. The same sighting is required in other words. |
| `sim/byname.go`, `sim/losses.go` | Stricter. An excused order needs a mark, and a lost cell excuses only mail that had left. |
| `sim/message.go` | Stricter on a repeat, which must be marked. A text may be passed over only if its sender gave it up. |
| `sim/claims.go`, `sim/bridges.go` | As strict. The audit rests only while all machines sleep. Every simulated deal states its mode, so the storms never try one that does not. |
