# A roll call did again what was done or taken back

CLI8, CLI11, REC6, P9. Found by independent tests of the clients and the pages, and a checked record.

**How it showed.** An ended call for help brought a deleted roll call back (CLI8). One answer went three times (CLI11). A deleted call's id started another (REC6). A cancelled call for help arrived (P9).

**Cause.** A repeat was not known for one. Answers had no key, the trace of a call dropped its own, a repeated answer did not say that it was overtaken, and cancelling one answer queued a hidden copy of the one before.

**Fix.** Answers and reminders have keys, and the trace keeps the start's. A repeated answer says if a later one exists. No copy of an answer is made while its first message can be cancelled.

**Cost.** 16 bytes for each key. An old answer from a phone of 3.0.0 can still bring a deleted call back.

**Tests.** `TestAnEndedCallForHelpBringsNoDeletedCallBack`, `TestAnAnswerUnderAKeyIsGivenOnce`, `TestADeletedCallsKeyStartsNothing`, `TestNoCopyOfACancelledAnswerLeaves`, `TestACallForHelpThatIsCancelledOnThePageStaysHere`.
