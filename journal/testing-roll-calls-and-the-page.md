# An independent test of roll calls and the chat page

The real programs were driven by command, in Chromium and in Firefox, at a width of 360 pixels, in English and Arabic, and beside a phone of 4.0.0. Thin links were tried in the simulation.

## Found and fixed

| Fault | Cause and fix | Test |
| --- | --- | --- |
| The checks for revoked phones held up an answer for nearly four minutes. Twelve open calls took 91% of a link. | See below. | `TestChecksDoNotHoldUpACallForHelpWhenTheLinkTurnsThin`, `TestManyOpenCallsTakeNoMoreOfAThinLinkThanOne` |
| With no `driftwood run` going, `close` stood everyone down on "0 help, 2 safe" and asked nothing, while a call for help waited at the relays. | It went by the stored table. At a terminal it now asks whenever the table may be old. Any `close` ends by saying how many still need help. The page's form says when it has no link. | `TestAStandDownAtATerminalAsksIfAnswersMayWaitAtTheRelays`, `TestAStandDownTellsOfACallForHelpThatWaitedAtTheRelays` |
| While the closing form was open, one person became safe and another called for help. The call was closed over her, and left the top of the page. | The guard compared counts of people. A call now has `alerts`, which only grows, and the page and the command compare that. | `TestClosingStopsAtACallForHelpThatTakesThePlaceOfAnother` |
| A locked page gave no alert for a reminder, a closing text, or a second call for help from one person. | The same cause and fix. | `TestALockedPageAlertsToo` |
| A call for help that stood again, because the phone that ended it was revoked, stayed put away. | Only a new answer undid that. | `TestACallForHelpThatStandsAgainAlertsAndUndoesPuttingAway` |
| `rollcall remind` exited with 0, and did not ask someone who had joined the team. | Every reminder now asks her. If the list is in doubt, the others are still reminded, and the command names her and exits with 4. | `TestAPlainReminderAsksWhoeverHasJoinedTheTeam` |
| On the page, deleting a call for help that had not left took it back, under the words "Other people keep their copies". | The page cancelled it first. It is now refused, as by the command. Cancel still takes it back. "Send to someone else" did so too, and is no longer offered for a part of a roll call. | `TestWithoutALinkClosingSaysSoAndDeletingTakesBackNoCallForHelp` |
| A question gave no alert if it came before a tab had begun to follow the events, as when the leading tab was closed. | The page asked what is urgent only after a broken stream. It now asks at each start of one. The same gap failed `TestUrgentMailAlwaysAlerts` on a busy machine, so that test now waits for the stream. | `TestAQuestionAlertsThoughItComesWhileOneTabTakesOverFromAnother` |
| In a web app that had just been installed, the first Back from a conversation stopped the device, and showed "Downloading" for good. | Chromium had kept the reloaded installer for its back button. The installer now replaces itself. | `TestBackFromAConversationStaysInAnAppThatWasJustInstalled` |
| Firefox cut off the first letter of a line that wrapped after a word of the other direction. «اخلوا» (evacuate) read as «خلوا». | It hangs the last space by moving the line. Texts now use `break-spaces`. | `TestFirefoxHidesNoLetterOfAQuestionInTwoScripts` |

## The pace of the checks

A caller asked 1,000 people over a fast link. It was then restarted on a radio, or its link changed under it. One person answered every half minute for ten minutes.
Each cell has the checks' share of the link, the names checked, and the longest wait of an answer. These are single runs of the simulation, and they depend on where in a round the change falls.

| Link | Before | After |
| --- | --- | --- |
| Restart at 2 kbit/s | 8%, 10, 9 s | 7%, 10, 9 s |
| Restart at 12 kbit/s | 62%, 167, 86 s | 9%, 74, 1.3 s |
| The same with four calls | 83%, 196, 126 s | 11%, 87, 0.9 s |
| Restart at 30 kbit/s, 2 s | 12%, 196, 1.7 s | 5%, 105, 1.6 s |
| Restart at 2 Mbit/s, 1.5 s | 1,000 names | 549 names |
| Change to 2 kbit/s | 11%, 10, 5 s | 24%, 27, 32 s |
| Change to 12 kbit/s | 87%, 152, 227 s | 6%, 50, 0.8 s |
| Change to 30 kbit/s, 2 s | 11 names | 47 names |
| Change to 2 Mbit/s, 1.5 s | 14 names | 200 names |

The change to 2 kbit/s met a batch of 16 after the fix, and by luck one of a single name before it. There were four causes.

- A batch had up to 64 names, and its width was stored. It now has up to 16, and each run starts from the link's rate.
- An unanswered look-up was repeated at the fast link's retry timeout. A routine one now waits 30 s. With 16 names and quick repeats, the change to 2 kbit/s still held an answer for 222 s.
- Each call had a share of its own. Their rests now follow one another, and a name that one call has just checked is skipped by the rest.
  Multiplying each rest by the number of calls failed: they all woke together, asked for one name, and slept for twelve minutes.
- An idle link with a long round trip counts as thin, and there one name was checked every 40 s. The width now grows while a batch adds under half a second to the round trip. Capping it by the measured rate would have kept it at one.

**Cost.** On a fast link, a round of 1,000 people takes 14.7 s in place of 5.4 s. On a thin one, the `safe` come first only within a round, and a round of 40 people takes about 40 minutes at 2 kbit/s. Each row says when it was checked.

## Tried, and right

- Two calls at once, expiry, putting away and then a new call for help, a restored standby, and a phone of 4.0.0 as caller and as answerer.
- Timers of 3 s on the conversation and on the team. A plain text went, and the question and the calls for help stayed. `delete --with` keeps a call for help that is still on its way.
- In Firefox: removing a member, a mistyped name, deleting an unsent text, a hit in a long text, and four texts in order across paused relays and a kill.
- In the web app: answering, a map's link, the lock, expiry and a reload.
- 22 ways to write a place. Each was read rightly or refused.
- The profiles of Chromium and Firefox, searched for names and texts after a session. Neither had any from the chat page.

## Left as it is

- The browser's history keeps the link that invited a web device, which holds her name and some relays' addresses. No page can erase that.
- Two calls for help in one roll call within half a second give one notification, with the second name.
- No desktop's or phone's own notifications were watched.

## Review of changed checks

| Check | Verdict |
| --- | --- |
| `TestAStuckMessageSaysWhy...`, `TestEnterSendsNothingToTheStartOfAName` | As strict. Their stuck message now comes from the library, since the page refuses the name. `TestAMistypedNameIsRefused...` covers that. |
| `TestADoubleTouchSendsOrErasesOneUnsentMessage`, and the steps added in `refusals_test.go` and `list_test.go` | Stricter: each answers the new question, and a second touch must not. |
| `TestEnterLeavesTheResultsOfASearch` | As strict. It reads the open conversation from its heading, since the address names nobody. |
| Two tests of the console | Only the wording changed. |
| `TestPhotosAndFiles` | It was not changed: the page was mended to pass it. |
| `TestAPostsCountStaysTrueAsItsCopiesGo` | It follows the new rule for deleting, and adds that the copy on its way is not cancelled. |
| `TestACallForHelpOutlastsItsRollCall...` | It lost a reload, and asks the device instead, which is stricter. |

This work changed five. `TestEachPartOfARollCall...` reads "NOT ASKED" from `list`, since `remind` now asks her. `TestACallForHelpStaysInSightAtBothEnds` now expects Delete to stop once at the new call for help.
`TestUrgentMailAlwaysAlerts` has the wait described above. `TestTheViewerClosesWhenItsPhotoIsErased` failed once on a busy machine, because it clicked a picture that had a width and was not yet shown.
It and `TestPhotosAndFiles` now wait for that.
