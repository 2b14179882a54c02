# The checks that changed with the work on speed

An independent review of every existing test, check and load checker that changed between a4ce34ba and 9c274e3c. A verdict comes from reading, unless it names a run.
No load was played, and no record was judged again.

## Loosened or lost, and restored

| Check | What had come to pass | Now |
| --- | --- | --- |
| `TestDutyDispatchersShareADeskAndARevokedOneIsOut` | It gave `--stolen-since`, so it no longer showed that a plain `revoke` makes a closed call ring again. | It revokes plainly, awaits the ring, and then reports the theft. |
| `TestACloseReachesAnAddressThatHerCallHasJustBeenGiven` | 82cff4f4 wrote another test over it, and did not say so. | It is back unchanged, and passes. |
| `TestAFeignedReturnDoesNotPutOffALaterDialForTooLong`, `TestADeviceThatWasKeptFromRostersWhileItsCellWentGetsThemInAMinute` | dfc78fb6 changed their moments and seeds. The old ones still passed, so nothing was hidden. | They play the old moments too. |
| `differs`, in `Watches` and `Musters` | A restored caller's phone could lack any words of her call, even those that she wrote after the restore. | A seat must have closed her call after the words, and before the restore. `Musters` 4000216 passes with that at ae9af9e0, and fails with no allowance. |
| `isMarkedBehind` | Any untimed letter of the later message earned `order_unknown`, even one that never came. | It must have arrived. `Random` 20100828 and 20101215 pass with that at a4ce34ba, and the first fails with no allowance. |
| `TestLightDevicesSendWhatRealOnesDo` | It ignored the whole size of a `SlotsRequest`. | It ignores only the recipients' names. |

## Another scenario, because the product changed

The old forms of the first four were run, and fail.

| Check | Verdict |
| --- | --- |
| `TestMailWithinACellThatIsCutOffReachesHerNewLaptop` | Right: the laptop joins after 45 s because the desk holds its pass that long. The test only assumes that, and nothing showed it for `enrol`. `TestANewPhoneBesideHerLaptopWaitsForThatCellToo` does now, and fails without the wait. |
| `TestFalseClaimsAreFollowedUpEverMoreSeldom` | **A true loosening, with its reason.** Claims that bring nothing cost 449 visits in half an hour, where it allowed 20. Promise 3 needs them, since those relays may be honest. A new test allows 60 bytes a second, and 44 are used. Forgers keep the old limit, and get 2 visits. |
| `TestRoutineFreshnessProofsRideWithMailOrGoAloneSoon` | As strict. The request now goes just ahead of the mail, and not just behind it. |
| `TestAFolderThatWasPutBackKeepsTheMarksOfMailThatBeatTheSecondOwner` | As strict. A cut lasts longer so that the repeat still comes, and the same marks are required. |
| `TestTheTeamsOfADispatchersDeviceLapseIfItsTheftIsReportedAfterAWeek` | Right for the new flag, and it asks for more. **But a plain `revoke` after a week still leaves the teams,** and the runbook's step for removing a dispatcher's device does not name the flag. What [its page](bugs/a-stolen-dispatchers-teams-outlasted-it.md) calls left has no test. |
| `TestEveryDeviceHasALinkAMinuteAfterAMassStart` | The same text. The simulated door changed with the real one, and is kinder: it admits a relay's own devices at once. [Its page](bugs/an-overload-feeds-itself.md) says so, and has a run on real programs. |
| `TestARestoredDeviceHearsFromHerLaptopOfATimer…` | Half of its cases went with a fix that was taken out. That bug is a known issue. |
| `TestARelayThatFeignsALineCannotIdleItsCell` | Unchanged. It is the relay that now measures a cell without its rests. By [its author's count](bugs/shares-are-equal-only-at-one-relay.md), the test of quiet senders beside it then fails one seed of 16. |

## As strict, or stricter

| Check | Verdict |
| --- | --- |
| The other expected failures that now pass | The same steps, with the same limits or tighter ones. |
| `TestRunbooks`, `TestTheModeOnlyOutlastsAStoreAndAPhone`, `TestASourceThatLiesDoesNotKeepALongRosterFromADevice` | Stricter: one order, a refusal first, and two liars. |
| `Watches` | Stricter by the excuse for a restored taker, which is gone. It passes over exactly the ordinary texts that the storm wrote to an address. |
| `Musters` | A press counts for nothing only if it came after the close, from someone whose calls go to another desk. |
| The checker of `load-of-people` | Stricter by four excuses. Any error in a log still passes once any disk was hit. |
| The model of a collapse | It only counts more. |
| The tests of the one honest relay | The same without a siege, which is a new case. |
| 309eeae3 and d42e4a9c | Each change narrows a check. |
| `watchRoll`, a02fbb6d | Stricter where nobody asked. Between two open calls of one number it cannot tell the answers apart, but nor can anyone else. |

## The checker of `load-mixed`

The [rules that it was taught](changed-scripts.md#what-the-checker-of-load-mixed-was-taught) follow the changes to the product. These are wider than they need be.

- One gap from a person accounts for any number of her erased texts, wherever it stands.
- The order of mail that an undone block lets in is not judged at all, even among itself.
- A block excuses a missing timer even if it was made after that timer had come.
- The wait of up to three minutes for the second desk also gives every other rule that much more rest.
- With `--only`, neither load of people plays a `revoke` of a whole person by hand.

The likeness test also counts each kind of question once. Real devices sent one to four `SlotsRequest` frames for five texts, and light ones always two.
