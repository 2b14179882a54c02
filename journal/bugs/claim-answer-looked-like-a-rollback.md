# One liar could make a phone believe that it had been restored

**How it showed.** The phone warned of a restore, its positions leapt, and scripts were told that theirs were void.

**Cause.** The liar gave notice of an invented claim, which joined a known message to a file whose letter was still to come. The phone answered that it had missed the file. Once the letter had come, the same
notice made that claim owed. The liar then showed the answer, and an answer to a claim that is owed counted as another store's.

**Fix.** A store does not remember its own answers to claims, so lacking one proves nothing. Only the serial shows that another store made it.

**Test.** `TestALiarCannotTurnAnAnswerToAClaimIntoARollback` in `internal/endpoint/inbox`.
