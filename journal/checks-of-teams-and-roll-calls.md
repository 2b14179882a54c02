# Checks of teams and roll calls

## Scripts

The 38 scripts for teams, roll calls, REC2 and L14 pass. At 1afcf87d five could not start their relays on an overloaded machine, and those passed at 28bc8081.
`TestAnEvacuationOutlivesTheDispatchersMachine` plays the runbook with a standby, and with a replacement.

## Random changes to a team

A seed here is one run, as in `-run 'TestRandomChangesToATeam/^0$' -seed N`. The whole test makes 20 for each seed.

| Commit | Seeds | Failed |
| --- | --- | --- |
| d209c8f9 | 2,000 from 810001 | [810530](bugs/a-manager-who-came-back-forgot-her-removal.md) |
| ab861dc0 | 3,747 from 860001 | [862612](bugs/a-founders-farewell-erased-a-restored-list.md) |
| 1afcf87d | 5,000 from 880001 | none |
| 0fb04dcb | 5,000 from 52000001 | none |
| 26c23e7b | 4,610 from 52000001, stopped for a later change | none |
| f871cefe | 5,000 from 52000001 | none |

No excuse was added. The check of doubts now also covers [those about newcomers](changed-scripts.md), by the same rule.
The test of forged removals now checks `cameBack` too. Both forgers' tests had 400 seeds from 840001, and [one failed](bugs/a-manager-who-stepped-down-took-late-removals.md). In 100 of them no removal was forged.
With the history cut after a few changes, 120 seeds passed, and about a third of a sample had a cut.

The forgers' tests have not had 5,000 seeds, and one of them does not pass all. The command is the same, with `TestRandomForgeries/^0$`.

| Commit | Seeds | Failed |
| --- | --- | --- |
| 0fb04dcb | 1,790 from 52000001 | Nine by [two declines](bugs/two-declines-remove-a-member.md), which is open. One by [a doubt that hid an addition](bugs/a-doubt-hid-whom-it-would-add.md). |
| f871cefe | 100 from 52001791 | none |

In about three single runs of ten no removal is forged. That fails the test's guard against an empty run, which is meant for all 20, and is not counted here.

A build that restates after 4 changes and cuts after one more had 300 seeds from 51200001. Nine still fail. Six show a doubt about a cut, which the check of doubts does not know, and were not traced further.
Two are [a list from another cut](bugs/a-cut-dropped-a-farewell.md), and one is [a late removal of a new manager](bugs/a-late-removal-loses-to-an-appointment.md).

Seeds 532, 535 and 543 pass all 20 runs. In 3.0.0 each failed because a device dropped a replaced phone's change in silence.

| Run | What happened in 3.0.0 | Now |
| --- | --- | --- |
| 532/0 | Both managers resigned, and the founder was replaced. A restored member refused her resignation from another member. | It is shown, and the user confirms it. |
| 535/10 | The only manager was replaced. The restored founder, whom he had removed, gave his new phone an old list, which then refused his old phone's changes. | The run takes another course, so `TestAManagersNewPhoneThatIsGivenAnOldListIsShownTheTrueOne` has it. |
| 543/19 | The founder handed over, and was replaced. A restored member and her new phone kept a list from before that. | The handover is shown, and the user confirms it. |

## A record under load

`load-and-check-3` ran with `FAULTS=ordinary,phones,copies`. Seven of ten seeds pass its checker as it was, and nine pass [the corrected one](changed-scripts.md).

| Seeds | Commit | Result |
| --- | --- | --- |
| 58102 to 58105 | ab861dc0 | Nothing is broken. |
| 58203; 58201 and 58204 | 3dd4f141; 28bc8081 | Nothing is broken. The last two had first failed to start their relays. |
| 58101 | ab861dc0 | The rig sent mail to a folder that it was listing. The checker also wanted a replaced phone's `safe` to end a `help`, which the manual rules out. |
| 58205 | 3dd4f141 | The second of those. |
| 58202 | 3dd4f141 | The same. **And one saved message's file was never fetched**, by a recipient that was copied 5 s after the send. That was not traced. |

### Faults of the rig

| Seed | What was reported | What had happened | Change |
| --- | --- | --- | --- |
| 58101 | Messages left an outbox. | The command that lists a buried folder serves the API meanwhile, and stored the load's requests behind its listing. That repeated 3 times of 3, and a second listing had every row. | A buried folder gets no request. The checker's excuse for a short listing is gone. |
| 59102 | A cell never settled. | A power cut undid the deletion of the file that had filled a disk. | The file is deleted again. |
| 59002 | Lists differed. | Two managers had demoted each other, and no user answered the doubt. | A user confirms a doubt after 20 s. A doubt with no dismissal or lost phone behind it fails the run. |
| 59012 | Messages left an inbox. | They came after the last listing. | The record of reading ends at that listing. |
| 59114, 59122 | A device that lacked nothing had a gap. | It did lack a long text, whose sender was destroyed during the upload. | The checker takes one gap for each such text as true. |
| 59115 | A phone lacked a question. | Its copy had taken that, and was stopped 54 s before the last look. The manual gives the other about a minute. | The run waits 75 s after a copy's end. |

The record of 58101 had not been kept, and that seed passed when it was run again. A listing that truly breaks off does not look whole: the API's answer lacks its end, and `outbox` goes on from its last row.

### Later runs

| Commit | Run | Result |
| --- | --- | --- |
| a146a630 | `FAULTS=ordinary,phones,copies`, 59021 to 59025 | All pass. |
| a146a630 | `FAULTS=all`, 59121 to 59125 | Three pass. 59122 had a true gap, and 59124 [a bug](bugs/a-farewell-that-could-not-be-believed.md). |
| a146a630 | `load-and-trace`, 59201 to 59203 | All pass. Each `LIMIT` has a cause, and no saved mail is lost once the backups are used. |
| a146a630 | The same with `UPGRADE=1`, 59301 | The lists agree. It fails on six cancels that were made under 3.0.0, which leaves no mark of one. |
| 1120191b | 58202, 4101 and 7101 again | Their old failures did not come again, and their records had not been kept. So those are **not traced**. |

One `LIMIT` has no proven cause. In seed 59111, a folder that was put back by hand sent a text which had been cancelled 1.4 s before the first folder's end.
It may have uploaded that before it [found that it went back](bugs/a-backup-sent-a-cancelled-message.md).

### Leads that were closed by reading

| Lead | Verdict |
| --- | --- |
| Lists never agreed after an upgrade in which the founder was replaced. | It did not come again. No user answered doubts in that rig, which would explain it. |
| A repeated `rollcall start` shows again at a restored recipient. | A restored phone that lacks a roll call is meant to be asked again. |
| Each post takes 20 s while the cell of a newcomer's signer is down. | That is the wait for word of a stolen phone, and it stays. |

### A lead that was closed by a test

After `recover`, an old call for help can stand beside a later `safe`. The row then has the doubt `order_unknown`, and she is asked again, so nobody is wrongly safe (`TestAnAnswerThatIsRecoveredLateMakesNobodySafe`). The manual now says so.

## The page's rows

These are browser tests in `internal/app/chat`.

| Row | Test |
| --- | --- |
| P1 | `TestADoubleTouchAnswersOneQuestion` |
| P2 | `TestADoubleTouchSendsOrErasesOneUnsentMessage` |
| P3 | The same, and `TestADoubleTouchPassesNoQuestionAndRemovesOneThing` |
| P4, P5 | `TestNoNoticeCoversAQuestionAndNoStrayTouchClosesItsForm` |
| P6 | `TestAnOrderSaysAtOnceThatItIsOver` |
| P7 | `TestRollCallsWithOneQuestionAreToldApart` |
| P9 | `TestACallForHelpThatIsCancelledOnThePageStaysHere` |
| P12 | `TestAStaffListIsShownBeforeItChangesATeam` |
| P13 | `TestAFounderWhoIsNotListedCanBeDemoted` |
| P14 | `TestACallForHelpStaysInSightAtBothEnds` |
| P17 | `TestEnterSendsNothingToTheStartOfAName` |
| P19 | `TestAnOldAnswerShowsItsDateAndWhoseClockGaveIt` |
| P20, P25 | `TestAMemberSeesWhoAddedHerAndCanJoinAgainAfterLeaving` |

## Tests that had never been seen to fail

| Row | What was undone | How its test then failed |
| --- | --- | --- |
| R2 | The phone's time is not kept. | `TestAnAnswerWithoutTheRelaysTimeSaysWhoseItHas`: the answer is dated by its arrival. |
| U12 | No question counts as cut. | `TestNobodyIsAddedWithHalfAQuestion`: a reminder without the text is taken. |
| CLI11 | An answer's key is ignored. | `TestAnAnswerUnderAKeyIsGivenOnce`: the caller gets three answers. |
| P12 | A staff list is saved at once; a team's id is not checked. | `TestAStaffListIsShownBeforeItChangesATeam`: the team has changed unsaved; no refusal is shown. |
