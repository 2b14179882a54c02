# `recover` showed a standby's repeat twice

**Who found it.** Independent tests of the desk, and of a record of requests. [The fix of REC2](a-repeat-on-the-standby-arrived-twice.md) caused it, so no release had it.

**How it showed.** An order was saved for a lost phone, and a standby repeated it to the new one. `recover` then showed it again.

**Cause.** It did not look for the message's gist.

**Fix.** It does.

**Tests.** `TestRecoveredMailThatAStandbyHasRepeatedIsNotShownAgain` and `cases/bug-mail-recover-shows-a-standbys-repeat-twice`.
