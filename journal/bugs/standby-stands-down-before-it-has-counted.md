# A standby stands down before it knows whom it asked

Release 3.0.0 does the same.

**Who found it.** An independent test of the evacuation runbook.

**How it shows.** A dispatcher adds someone after the backup. The standby closes the roll call before any phone has replied to it, because they are off or because `close` is its first connection.
`close` exits with 0, and that person is not told. Only later does the table count one `unknown`.

**Cause.** `reportUntold` in `cmd/driftwood/rollcall.go` goes by the counts from before the wait. Nothing shows `call.uncounted` to the user, so "not counted yet" reads as "nobody is unknown".

**Fix.** The roll call shows as `uncounted`, and the wait for its end lasts until a phone has given the number. The command goes by the counts after that wait.

**Cost.** A standby's `close` exits with 4 while all of the first 16 phones are off.

**Tests.** `TestAStandbysEndIsNotDoneUntilAPhoneHasSaidHowManyWereAsked`, `TestAStandbysStandDownFailsForThoseWhoWereAddedAfterItsBackup`.

**Script.** `cases/bug-ops-standby-stands-down-before-it-has-counted`.
