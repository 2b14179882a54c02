# A roll call's table hid a call to the duty desk

**Who found it.** The manual listed it as a limit, and a reading found the second part. No release had the faults.

**How it showed.** Someone whose call for help was ringing could be `safe` or silent in a roll call. And a caller without authority saw `reached`, though no phone had raised an alarm.

**Cause.** Calls for help and answers were kept apart, and a phone kept its judgement of a caller to itself.

**Fix.** An open call answers `help`, that answer opens a call, and `safe` is refused until a dispatcher closes it. Her phone may be dead before the question comes, so a
dispatcher's table also shows the calls that its own device has. A phone that raises no alarm says so, whether or not it has blocked the caller, and the caller's own device warns at the start.

**Not chosen.** Answering a stranger's roll call by itself would tell any seized phone who is in trouble, and where. Letting `safe` close her call would let whoever takes her phone call off the desk.

**Test.** `internal/app/rollcall/desk_test.go`, `Musters`, and `TestDutyDispatchersShareARollCallAndNobodyIsSafeWhileHelpStands`.
