# Small faults of the chat page and of search

The page's tests are in `internal/app/chat/list_test.go`.

| Id | How it showed | Cause and fix |
| --- | --- | --- |
| R7 | Times stayed in the zone in which the tab was opened. | A formatter keeps its zone. They are made again, and the times redrawn, when it changes. |
| R8 | `lodz` missed Łódź. | Unicode does not take such letters apart. Search now shares the staff list's table, which has gained Maltese and West African letters. `TestAQueryIgnoresCaseAndOptionalMarks` |
| C5 | Enter on one word left the results for an empty conversation. | Any word could be a name. Enter now takes it for a new one only if nothing else was found. |
| | A hit in a text over 4 KiB read "Message". | The device gives an excerpt from near the word. |
| | An excerpt could cut an emoji in half. | Cuts fall between characters. |
| | A draft of only a photo had no mark. | Any draft has one. |
| | A removed member saw "0 members", and could not erase the draft. | The page says that they are not in the team, and shows the draft with a button. |
| | "Show more" stayed after every hit was deleted. | The search runs again. |
| | In Arabic the tick floated beside an unread count. | Both took the row's spare width. |
