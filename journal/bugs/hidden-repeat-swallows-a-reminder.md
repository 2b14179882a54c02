# A hidden repeat swallows a reminder

**Who found it.** An independent test of the fixes to roll calls.

**How it shows.** A standby repeats `rollcall start --id`, and later runs `remind`, which exits with 0. Someone whose phone was off meanwhile is shown nothing.

**Cause.** `RemindOf` in `app/rollcall/caller.go` skips her, since the repeated question is still on its way. Her phone then hides that as a repeat.

**Fix.** At a caller that has lost a store, no question with a key stands in for a reminder.

**Cost.** A phone that was off gets each of a standby's reminders.

**Test.** `TestARepeatThatIsOnItsWayStandsInForNoReminder`.

**Script.** `cases/bug-client-hidden-repeat-swallows-a-reminder`.
