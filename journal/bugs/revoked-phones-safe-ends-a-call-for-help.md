# A revoked phone's "safe" still ends a call for help

**Open.** Found by an independent test of the clients and connectors, in 3.0.0.

**How it shows.** Someone calls for help, and whoever takes her phone answers `safe`. Once the phone is revoked her row is `revoked`, at the end of
the table, and the count of `help` is 0. The manual says that a revoked phone's `safe` does not count.

**Cause.** `answers.add` in `app/rollcall/answers.go` marks the call for help as corrected for good. `judge` does not ask which phone corrected it.

**Script.** `cases/bug-client-revoked-phones-safe-ends-a-call-for-help`.
