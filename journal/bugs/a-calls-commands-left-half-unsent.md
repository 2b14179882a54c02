# A call's commands left half of it unsent

**Who found it.** An independent test of the clients.

**How it showed.** With one cell down, `rollcall answer help` exited with 0 before the desk was called, `sos` before her manager's roll call had her `help`, and `calls take` before its word was saved for her.

**Cause.** Each waited only for what it had been asked to send, and `take` counted a message with a reason to wait as done.

**Fix.** Each waits for the other half too, and exits with 4 if that is not saved.

**Cost.** `sos` can take 30 s longer while a roll call's caller is out of reach.

**Tests.** `TestDutyNoCommandSucceedsWhileHalfOfACallIsUnsent`. Scripts: `bug-client-answer-help-says-done-before-the-desk-is-called`, `bug-client-sos-leaves-her-safe-in-her-managers-table`, `bug-client-take-says-done-while-her-cell-is-down`.
