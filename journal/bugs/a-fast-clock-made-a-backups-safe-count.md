# A fast clock made a backup's old "safe" count

Release 4.0.0 has this fault.

**How it showed.** A restored phone with no relay, and a clock that is an hour fast, answers "safe", and is backed up. That answer never leaves. Later she writes "We are trapped", and then the backup is restored and sends the old answer. The caller's table showed her as safe.

**Cause.** A roll call doubted an answer of unknown order only if its time lay before that of mail which had been shown. That time was the phone's own.

**Fix.** It now doubts any answer that only its phone's clock has timed, that may have been in a copy of the store, and that does not name all which has been shown (`mayPrecedeShown`). She is asked again.
The letter already says all three. A new or restored phone's first answer in a camp was written after its break, so it is not among them.

**Test.** `TestABackupsSafeMakesNobodySafeThoughItsClockWasFast`.
