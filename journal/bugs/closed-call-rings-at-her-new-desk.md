# A closed call rang at her new desk

**Fixed.** Found by an independent test of the fixes to calls for help (`cases/bug-client-closed-call-rings-at-her-new-desk`).

Her call was closed while her phone was off, and she was given another address. Her phone sent the call there before it read the close, and only the closer, who was off, could stop the ringing.
Now her phone reads its mailbox before it takes a call to a new address. That delays such a call by five seconds after a start, and by a minute at most behind a backlog.

A close that comes later than that can still cross the call, and so, by reading, can one at a new seat of a first address. The call then rings until its closer is back, or a dispatcher there closes it.

Held by `TestACallWhoseCloseWaitsInHerMailboxDoesNotRingAtALaterAddress`.
