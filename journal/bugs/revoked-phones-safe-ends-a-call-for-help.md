# A revoked phone's "safe" still ends a call for help

Found by an independent test of the clients and connectors, in 3.0.0.

**How it shows.** Someone calls for help, and whoever takes her phone answers `safe`. Once the phone is revoked her row is `revoked`, at the end of
the table, and the count of `help` is 0. The manual says that a revoked phone's `safe` does not count.

**Cause.** `answers.add` in `app/rollcall/answers.go` marks the call for help as corrected for good. `judge` does not ask which phone corrected it.

**Fix.** While her name is revoked, her last call for help stands. Once she has a new phone, that is asked, and the row has the doubt `new_phone` (see `new-phone-ends-a-call-for-help.md`).

**Cost.** Someone who was truly safe, and then lost her phone, shows as needing help until then.

**Test.** `TestARevokedPhonesSafeEndsNoCallForHelp`.

**Script.** `cases/bug-client-revoked-phones-safe-ends-a-call-for-help`.
