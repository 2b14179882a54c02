# A roll call misled a caller who had lost her store

The first three were found with the real programs. The storm cancels nothing, adds nobody and never ends its call, so it had missed them.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| She called for help, pressed "safe" by mistake with no signal, and cancelled that. When the caller was restored, her row left `help`, with the cancelled text. | Cancelling ended the message, but her phone kept the answer, and repeated it. | Cancelling forgets the answer. | `TestACancelledAnswerIsNeverRepeated` |
| `remind` added someone, and the caller was then restored or replaced. The table read "1 safe" and nothing else. | Phones kept the first number of people, and a restored caller took none from them. | Both ends keep the highest number. A reminder that adds people quietly tells the 16 who were asked first. Telling all would cost 40,000 letters to add one person. | `TestPeopleWhoWereAddedAreMissedByACallerThatLostThem` |
| A call for help never reached the caller's new phone once the call had expired. | Her phone stopped looking for one at the call's end. | It looks for as long as it would tell one: two more days, if her last answer is `help`. | `TestACallForHelpReachesTheCallersNewPhoneAfterTheEnd` |
| The first answer to reach a new phone chose the question, which `remind` would send in the caller's name. This needs an altered program. | Nothing tied the words to the id. | Half of the salt is a hash of the topic and the team. A signature would add 64 bytes to each answer. | `TestNobodyGivesARecoveredCallAnotherQuestion` |

An altered program can still make up a whole call under a new id. It has one row, and is marked as recovered from others' phones.
