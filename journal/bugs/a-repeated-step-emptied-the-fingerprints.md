# Day one's first step, typed twice, emptied the fingerprints

U17. Found by an independent test of a fortnight's use.

**Cause.** The shell's `>` empties a file before the command refuses.

**Fix.** The runbooks append, and a refused command prints nothing. A key that is deleted and made again needs its fingerprint's file deleted too.

**Test.** `TestARepeatedStepOfTheRunbooksEmptiesNoFingerprint`, which reads the runbooks.
