# A standby's reminder skips every phone that is off

Found by an independent test of the fixes to roll calls. Open.

**How it shows.** After a restore, `remind` exits with 0 and sends nothing to people whose phones are off. They get no reminder when they return, as
in 3.0.0. Someone who had deleted the roll call is now not asked at all.

**Cause.** `RemindOf` in `app/rollcall/caller.go` takes any undelivered message for a question that is on its way. After a restore that is the quiet
note of `WentBack`, which nobody is shown.

**Script.** `cases/bug-client-standbys-reminder-asks-nobody`.
