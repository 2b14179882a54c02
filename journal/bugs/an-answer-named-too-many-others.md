# An answer named more others than its reader takes

D3 (the roll call's half). Found by a review of the code.

**How it showed.** A question named 32 calls for help. Her second answer then made a row that could not be read.

**Cause.** An answer joined the question's list to her own, and only the reader had a limit.

**Fix.** An answer takes at most 16 from each list.

**Cost.** None.

**Tests.** `TestAQuestionThatNamesTooManyAnswersCanBeAnsweredOften`.
