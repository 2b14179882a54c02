# The parts of a roll call named no call

Found by an independent test of the page in a browser. The rule now is that a question, an answer or a closing text says, wherever it is shown, which call it belongs to, who wrote it, and how that call stands.

| Fault | Cause and fix | Test |
| --- | --- | --- |
| One call's "All clear" stood under another's order to evacuate. Calls for help and forms named no call, and two calls of one minute had one heading. | A message's mark had only an id. It now has the caller, the topic, the team and the start, and outlasts a deleted call. The page shows the id's first four digits. | `TestAClosingTextAnAnswerAndEachFormNameTheirRollCall`, and for commands `TestEachPartOfARollCallNamesItAndANewMemberIsMissed` |
| An order that was over read as live in a search, a quote, an open dialog and the caller's own conversation. | Only received messages had marks, and only the table was drawn again. Sent messages and quotes have them too, and `live.js` redraws every dialog. | `TestAnOrderThatIsOverSaysSoWhereverItIsRead` |
| A hit in a team named only the founder, and lost the brackets of a signed name. | It names its author. | `TestASearchHitNamesItsAuthor` |
| Someone who joined a team during its call had no row. | The device compares the table with the team. Every table names her, and the page's reminder asks her. | `TestSomeoneWhoJoinsATeamDuringItsRollCallIsMissedAndThenAsked` |
| Her own call for help left the top of the page when the call ended. A late one pinned the caller's row until the record was deleted. | Either end keeps it until it is put away, which the device stores. | `TestACallForHelpOutlastsItsRollCallUntilItIsPutAway` |
| `close` stood everyone down without a question. On the page, a call for help that came while the form was open was closed over. | Both count whom they leave, and stop once more if that has grown. | `TestClosingNamesWhomItLeavesAndStopsAtANewCallForHelp`, `TestAStandDownAtATerminalAsksWhileSomeoneNeedsHelp` |
| A question replaced an earlier notification in silence. A flood could push a call for help out, and a locked page never alerted. | Each call has a notification of its own, with `renotify`. A locked page polls two counts. | `TestUrgentMailAlwaysAlerts`, `TestALockedPageAlertsToo` |
| Six paused recordings held all of the browser's connections, so a question came 10 s late. | Only one player, in all tabs, keeps its connection. | `TestOnlyOneSoundKeepsAConnection` |
| The page could not go on after `old_list`. | The form offers "Use this list". | `TestARollCallCanGoByARestoredPhonesOwnList` |
| A plain "HELP: bring water" was translated. | Only a marked answer is. | `TestOnlyARealAnswerHasItsFirstWordTranslated` |
| A long question was refused in terms of bytes. | The refusal says how many characters fit. | `TestAQuestionThatIsTooLongSaysHowMuchWouldFit` |

**Choices.** A plain `remind` does not add new members by itself. That would need the team's list to be confirmed, so a restored caller could not even remind those whom it had asked.
A script's `close` is taken at its word, as its other commands are. Playing each sound from a copy in memory would also free its connection, but takes up to 100 MiB for each.

No desktop was watched: the tests judge an alert by the Notifications standard.
