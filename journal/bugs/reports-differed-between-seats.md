# Seats disagreed on who was reported safe

**Fixed.** Found by fresh seeds of `Musters` (1000122, 4000262 and 6000222).

A seat's card became void before a colleague had heard of its revocation. Nobody looked it up again, so its "reported safe" stood, and so would a disowned thief's.
Seats now ask about such a card, drop its reports unless a listed enroller has signed for it, and fetch them again once one does.

A restored seat's own report or withdrawal could also reach the table's seat after that had told it all that it had lost. Each heartbeat now has a sum of the reports,
and two seats that differ twice in a row exchange them.

Held by `TestAReportStandsOnlyWhileAListedEnrollerVouchesForItsSeat` and `TestSeatsFindOutThatTheirReportsDiffer`.
