# An old answer read as new

R2, P19, R12. Found by tests after other projects' bug reports, and of the pages.

**How it showed.** An answer that came by courier was dated by its arrival (R2). The page showed no date (P19). A sheet mixed two zones (R12).

**Cause.** The time that sorts answers was also the one shown, and each output chose its own format.

**Fix.** The order of answers is unchanged. An answer without the relays' time is shown with its phone's, or with its arrival if that is earlier, and `time_by` says which. The page dates what is not of today. A sheet is all in UTC.

**Cost.** Six bytes for each such answer.

**Tests.** `TestAnAnswerWithoutTheRelaysTimeSaysWhoseItHas`, `TestEveryTimeInASheetNamesItsZoneAndAnyDoubt`, `TestAnOldAnswerShowsItsDateAndWhoseClockGaveIt`.
