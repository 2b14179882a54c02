# A call for help waited behind other mail

Found by an independent test of a large roll call, and by one of the known limits (K16).

**How it showed.** Behind 8,000 answers, her call rang after 57 to 97 s, while her row said `safe` with no warning. Behind her own long report it rang after two minutes.

**Cause.** A call was an ordinary text. Only its sender knew that it was urgent, and ranked it with `safe`. No relay told a desk that mail waited.

**Fix.** A call also goes as an alarm, and the lead tells of a backlog. [The design](../alarms.md) has the cost.

**Tests.** `TestACallRingsAheadOfHerOwnReportAndHerTextsKeepTheirOrder`, `TestACallPassesFortyThousandAnswers`, `TestACallForHelpIsUploadedBeforeARollCall`, `TestADeskIsToldOfItsBacklogUntilThatIsSent`,
and the others in the two `alarms_test.go`. Scripts: `v5-peak-a-call-for-help-waits-behind-safe-answers`, `v5-known-long-text-holds-up-a-call-for-help`.
