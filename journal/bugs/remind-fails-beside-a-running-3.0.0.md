# A reminder fails beside a running 3.0.0

No release had it. The roll call commands are fixed.

**Who found it.** An independent test of upgrades.

**How it shows.** The package does not restart a device. Until someone does, `rollcall remind` exits with 1 and `unknown field "text"`, and `rollcall delete` erases a table with a call for help without `--despite-help`.
`upgrade` says that the folder is upgraded, and each `backup` keeps one more `.kept-N` file.

**Cause.** `rollCallRemind.Run` in `cmd/driftwood/rollcall.go` always sends `text`, which 3.0.0 refuses. The other commands take that release for one that makes the new checks.

**Fix.** `remind` leaves an empty `text` out, and `delete` looks at the counts itself. That costs nothing.

**Tests.** `TestAPlainReminderHasNoFieldThatRelease3Refuses`. Only the script runs `delete` beside 3.0.0.

**Script.** `cases/bug-ops-remind-fails-beside-a-running-3.0.0`.
