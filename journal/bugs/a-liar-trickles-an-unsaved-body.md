# A lying owner can prolong the wait for earlier mail by trickling a body

**Open. Found** by reading, after [the other ways to prolong that wait](a-liar-prolonged-the-wait-for-earlier-mail.md).

**Cause.** A sender is lost when its owners list a letter, but only the liar has that letter's large body. The restored or new phone's mail then waits for that letter.
Each chunk that the liar lets out counts as progress, and starts the 55 s again. The recipient cannot tell that from a slow upload. The later mail is delayed, not dropped.

| The liar sends | The later letter |
| --- | --- |
| one chunk, and no more | arrives |
| a chunk every 10 s | arrives |
| a chunk every 2, 4 or 6 s | still waits after 275 s, when the test ends |

The wait ends with the body. By arithmetic, the largest, of 8 MiB, lasts over 13 hours at a chunk every 6 s. No fix has been tried.

**Tests.** `TestKnownABodyThatOneOwnerTricklesDoesNotProlongTheWait` is expected to fail. `TestAnUnsavedBodyThatStandsStillIsPassedOver` is the same scene without the trickle, and passes.
