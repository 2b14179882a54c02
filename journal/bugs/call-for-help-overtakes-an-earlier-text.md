# A call for help overtakes an earlier text from the page

**Who found it.** An independent test of the clients.

**How it shows.** No relay answers for six seconds. She sends "All is well here, do not come", and four seconds later touches "I need help". The caller's inbox has the call first and the text last, with no mark.

**Cause.** `Unsent.SendChecked` in `device/newkeys.go` waits up to ten seconds for keys before it takes a place in the line. An answer is stored at once.

**Script.** `cases/bug-client-call-for-help-overtakes-an-earlier-text`.

**Fix.** `Unsent.Start` gives a message its place in line before the look for keys. An answer still waits for nothing: in the same transaction it first stores what was started for its caller.

**Cost.** Such a message goes by the keys that the device knows.

**A post that waits for its team's list** was still overtaken. It now stays unsent, and says why. On a device that is cut off it goes first, by the list that the device has.

| Also designed | Why not |
| --- | --- |
| The post goes at once. | It could reach someone whose removal is in the mailbox. |
| The post keeps a place in each recipient's order. | A call for help would wait behind it for up to 20 s, while the table shows her last answer. |

**Tests.** `TestAnAnswerDoesNotOvertakeTextsThatAwaitWordOfKeys`, `TestAPostThatWaitsForItsListDoesNotFollowAnAnswer`.
