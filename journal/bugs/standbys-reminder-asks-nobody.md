# A standby's reminder skips every phone that is off

Found by an independent test of the fixes to roll calls.

**How it shows.** After a restore, `remind` exits with 0 and sends nothing to people whose phones are off. They get no reminder when they return, as
in 3.0.0. Someone who had deleted the roll call is now not asked at all.

**Cause.** `RemindOf` in `app/rollcall/caller.go` takes any undelivered message for a question that is on its way. After a restore that is the quiet
note of `WentBack`, which nobody is shown.

**Fix.** A row stores the position of the last question that is for her to read, and only that one stands in for a reminder.

**Cost.** A few bytes in each row.

**Test.** `TestAStandbysReminderWaitsForAPhoneThatIsOff`.

**Script.** `cases/bug-client-standbys-reminder-asks-nobody`.
