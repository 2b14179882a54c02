# An order lost its place or its time

CLI4, CLI5, D4, U3. Found by independent tests of the clients and of a fortnight's use, and a review of the code.

**How it showed.** A later text overtook a question or a stand-down (CLI4). A renewal made a stale order fresh (CLI5). A rebooted caller's question never left its camp (D4). After a new root no roll call expired (U3).

**Cause.** Duties became messages later, and those of an undated call waited for a relay. Its age was thrown away if a newer roster had come. A device that forgot the time at a new epoch never asked for it again.

**Fix.** Duties are numbered, and a text or a post first enters what is owed to its recipient. An undated call leaves with guessed times, marked so, and its caller corrects them at both ends. Its age is measured by uptime. A device without the time asks each home relay again once that has its roster.

Entering all 50,000 messages in the command's own transaction was rejected, since it would hold the loop for many seconds.

**Cost.** One more round of letters if the guess was over five seconds out. A phone of 3.0.0 keeps a guess for good, so outside a camp a call still waits a little for the time, unless a text follows it.

**Tests.** `TestNoTextOvertakesAQuestionOrAnEnd`, `TestCallsKeepTheirOrderThroughAReboot`, `TestGuessedTimesArePutRightAtBothEnds`, `TestARenewalMakesNoStaleOrderFresh`, `TestARebootedCallersQuestionReachesItsCamp`, `TestACallExpiresAfterANewRoot`.
