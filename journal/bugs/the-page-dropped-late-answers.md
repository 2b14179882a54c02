# The page dropped what came late

Found by tests after other projects' bug reports, and by an independent test of the page. Each form assumed that nothing happened while it waited.

| Fault | Now | Test |
| --- | --- | --- |
| A call for help that was sent before the browser had her position never got one. | The text leaves at once, and the position follows as another answer, unless she has said since that she is safe or where she is. If none is found, the page says so. | `TestASlowPositionFollowsACallForHelp` |
| A late position replaced a place that she had typed. | Typing ends the search. "Attach" waits for it. | `TestASlowPositionIsWaitedForAndReplacesNothingTypedSince` |
| A late permission for the microphone closed any form, and began to record. | It counts only while its own dialog is on top. | `TestALateMicrophoneThrowsAwayNoForm` |
| A form that was closed while it worked failed in silence. | A notice says why. | `TestAFormThatWasClosedStillTellsOfItsFailure` |
| Saving a team passed a staff list that was still being read. | It shows the list first. | `TestSavingATeamDoesNotPassAStaffListThatIsStillBeingRead` |
| A click on a member's × was ignored in 20 of 23 tries, so she got the next post. | Such rows are laid out only once in view, after the guard on touches had noted their places. It now follows that event too, which took the misses from 18 of 20 to none. | `TestATouchReachesARowOfALongList` |

Holding the call for help until the position came was rejected: a cold receiver can take a minute.
