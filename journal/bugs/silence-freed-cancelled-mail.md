# Twenty seconds of silence sent a backup's cancelled mail

A restored device asks its relays which of the backup's waiting messages were cancelled since. With no reply in 20 s it sent them all. That was a stated limit,
but a link that has died unnoticed is enough for it: the device gave up on the question, and sent the cancelled order when the link came back.

**Fix.** Silence now frees nothing. The 20 s run from the first reply, and are only for a second one. The mail says why it waits, and `cancel --give-up` abandons it.
A roll call's message behind it still frees it, since a call for help matters more. So does a camp with no link, which has nobody to ask.

**Cost.** If a device's whole cell is down just after its restore, its mail to those names waits for that cell or its replacement.
`TestARestoredSenderThatHearsNothingOfCancelsSendsItsQueue` asserted the old rule, and became `...HoldsItsQueue`.

## Two waits that did not add up

Both began afresh at each start, so a phone that runs only for seconds never got past them.

| Wait | When it was endless | Now | Test |
| --- | --- | --- | --- |
| 20 s for a second word on cancels | Only one home relay replies. | The time of the first reply is stored. | `TestTheWaitForASecondWordOnCancelsAddsUpOverShortRuns` |
| 30 s for a third owner, before mail goes to a new phone | One owner is down, and the others differ on an ack. | A later run waits only two retry timeouts. The new phone asks about each repeat itself. | `TestTheWaitForTheThirdOwnerEndsThoughEveryRunIsShorter` |

In silence the question is repeated every 20 s or so, and new mail waited for the next. That test was once given the time for it. New mail now has the question asked at once, and the test
has its old limit, with the silence ending at five points between two questions.
