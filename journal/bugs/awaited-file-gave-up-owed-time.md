# An awaited file made timed mail outlive its time

**Who found it.** A reading of the code.

**How it showed.** A phone was off for days, and started with its clock reset. A text with an attachment came before the clock was put right. Timed mail that had expired
meanwhile then stayed for all that had been left of its life.

**Cause.** The wait for a file began as a life does, by giving up the time that was owed, so that this would not count towards its 72 hours.

**Fix.** The clock of lives sums the time that it counts belatedly, and files wait on a reading without that sum. They give nothing up.

**Cost.** A few bytes in one row.

**Test.** `TestAnAwaitedFileNeitherGivesUpNorIsChargedTheTimeThatAPhoneWasOff`.
