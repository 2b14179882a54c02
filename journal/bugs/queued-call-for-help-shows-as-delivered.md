# A queued call for help shows as delivered

Found by an independent test of the clients and connectors, in 3.0.0.

**How it shows.** With no link and no `run`, someone answers `help`, then `safe` by mistake, and cancels that. `rollcall list` shows her call for
help as `cancelled`. Once she deletes the cancelled message it shows as `delivered`. It has not left.

**Cause.** `withdraw` in `app/rollcall/answerer.go` leaves the peer's position at the cancelled message. `progress` then takes a message that is
missing from the outbox for delivered.

**Fix.** A peer stores how its last message ended, and an answer shows as `queued` while any message about it is still owed.

**Cost.** None.

**Test.** `TestAQueuedCallForHelpShowsAsQueuedAfterALaterAnswerIsCancelled`.

**Script.** `cases/bug-client-queued-call-for-help-shows-as-delivered`.
