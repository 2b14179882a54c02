# A standby keeps a call for help that nobody can end

Found by an independent test of the fixes to roll calls.

**How it shows.** She calls for help, the caller makes a backup, and she answers `safe` and deletes the roll call. On the standby her row stays
`help`. `remind` does not ask her, and `answer` finds no such roll call. Release 3.0.0 asks her again.

**Cause.** `takeFromCaller` in `app/rollcall/receive.go` brings a deleted call back only for a reminder, and `peer.silent` in `caller.go` sends none
to a `help` row, even one with a doubt.

**Fix.** A note that doubts a standing call for help brings the deleted call back, and so does any reminder, also after she has seen the end. `remind` asks a `help` row that has a doubt.

**Cost.** In that one case a deleted question returns without a reminder.

**Test.** `TestSheCanEndAStandbysCallForHelpInACallThatSheHasDeleted`.

**Script.** `cases/bug-client-standby-keeps-a-call-for-help-that-nobody-can-end`.
