# A restored directory forgot its counts (K60)

**Who found it.** A reading of the manual's limits.

**Cause.** Each person's searches are counted in the directory's store. After a restore, a seized phone got a day's 50 again.

**Fix.** The lost count cannot be had back, and to refuse everyone for a day would stop all searches. So a count that is used within a day of a restore lasts for two days. A thief gets the next day's answers early, and none more.

**Test.** `TestARestoreOfTheDirectoryGivesNobodyADaysSearchesMore`.
