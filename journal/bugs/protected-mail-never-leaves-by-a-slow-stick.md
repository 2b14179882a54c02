# Protected mail never left by a stick that travelled every 15 days

Found by an independent test of the clients and connectors, in 3.0.0.

**How it showed.** Two of five reports arrived in five trips.

**Cause.** A stale key was found while the pouch was being filled, after the sealing. The next key was stale by the next swap.

**Fix.** Stale keys are replaced before the sealing.

**Cost.** None.

**Test.** `TestProtectedMailLeavesByAStickThatTravelsEveryFifteenDays`, `cases/bug-ways-protected-mail-never-leaves-by-a-slow-stick`.
