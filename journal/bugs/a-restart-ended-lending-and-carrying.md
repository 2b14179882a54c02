# A restart ended lending and carrying

Rows L11, P15 and P16. Found by an audit of the stated limits and an independent test of the pages, in 3.0.0.

**How it showed.** After a restart a courier posted nothing, a lender lent nothing, and the fetch limit was gone. Leaving a camp left both on.

**Cause.** They were kept only in memory.

**Fix.** All three are stored, and leaving the camp ends the first two. A device that has unposted pouches and is no courier warns. The flags of `run`
still hold for that run alone, so that leaving one out still ends it.

**Cost.** One row. `SetFetchLimit` now returns an error.

**Test.** `TestLendingAndCarryingOutlastARestartAndEndWithTheCamp`, `TestFilesThatArePutOffKeepOutNoLaterNearbyMail`,
`TestAFormerCourierWarnsOfMailThatItHasNotPosted`.
