# Letters that were never shown used up a later letter's wait

**How it showed.** A restored phone was pushed 55 repeats from one name, one at a time, or a thief sent as many letters that did not open. That name's next letter after a break was taken
at once, ahead of saved mail which two owners listed.

**Cause.** The stopwatch of the wait stores each second before it is spent. Only a letter that was taken set it back, so each of the others left a second behind.

**Fix.** Every answer is progress: an ack of a known id and a refusal too.

**Test.** `TestLettersThatAreAnsweredUnshownUseUpNoLaterLettersWait` in `internal/endpoint/inbox`.
