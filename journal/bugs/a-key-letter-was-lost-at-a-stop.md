# An ask or a grant could be lost as its device stopped

**Who found it.** `TestShortCommandsAloneGetAGrantAndSayHowFarThatIs`, in one run of `.ci/run`.

**How it showed.** Two devices that ran only short commands were still unprotected after five minutes. They usually are after 15 s.

**Cause.** This is by reading, since 90 more runs did not show it. An ask or a grant leaves once, and a short command closes its links just after.
If it is lost with them, the next ask comes after ten minutes.

**Fix.** One that leaves in the last second of a run is owed once more.

**Cost.** A pair that uses only short commands may send each twice.

**Test.** `TestAnAskThatIsLostAsItsDeviceStopsLeavesAgainAtTheNextRun`.
