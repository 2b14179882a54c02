# A silent owner put off a new phone's gaps

**Who found it.** `Moving`, seed 9620062 at 99cac494.

**How it showed.** Two minutes after all faults had healed, a new phone had not reported mail that was stranded with the lost one.

**Cause.** The waits between unanswered questions double, up to an hour. They had grown while the phone was cut off, and it then asked a liar. New paths to the honest owners did not end the wait. The survey of a restored phone's lost acks shares the code.

**Fix.** Each new path makes the waits start short again (`survey.resume`).

**Test.** `TestStrandedMailIsReportedOnceOwnersBesideASilentOneAreInReach`.
