# An erased message could not be given up

**How it showed.** A restored sender holds its waiting mail until a relay says whether that was cancelled. `cancel --give-up` ends that wait for one message, but refused one that had been erased. Later mail to that name stayed behind it.

**Cause.** The command left erased messages out, though the outbox can end them as abandoned.

**Test.** `TestAnErasedTextThatAwaitsWordOfACancelCanBeGivenUp`.
