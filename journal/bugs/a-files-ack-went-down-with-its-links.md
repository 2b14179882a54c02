# A file's ack went down with its links

**Who found it.** `FAULTS=all cases/load`, seed 960102.

**How it showed.** `doctor` ended a phone's links just as three messages' files were complete. The phone was revoked 26 s later, and its next phone got all three again, marked `may_repeat`. Their senders had never seen `delivered`.

**Cause.** The answers to the claims were lost, and only an owner's reminder brought them again. That comes after 3 s or more on one link, and each new link starts the wait afresh. None of the phone's next six links lasted long enough.
A phone that only wakes briefly is alike. Seed 950101 had a marked repeat after 12 s without acks, and may have been this. Its record is gone.

**Fix.** The phone remembers such an answer for a retry timeout and a second. If all its links have closed by then, the next link hands it to the table of answers that two owners must confirm (`inbox/lostanswers.go`).

**Not chosen.** Storing every such answer would cost each file a row and a question. A reminder at once on each link would ask about every file that is still on its way.

**What is left.** After a kill, or on a link that is dead and not yet closed, the reminder is still needed.

**Test.** `TestAFilesAckThatWentDownWithItsLinksIsGivenAgain`.
