# Mail that a live copy took showed as one gap, however often it happened

**Cause.** A name's gap is reported once for each rollback. Two live copies count only one rollback in a run, or they would leap over each other for ever. So later losses were silent.

**Fix.** While the device knows that it runs twice, each message that it shows ends that name's gap, and the next loss is a new one.

**Test.** `TestEachStretchThatALiveCopyTakesIsAGap` in `internal/endpoint/inbox`.
