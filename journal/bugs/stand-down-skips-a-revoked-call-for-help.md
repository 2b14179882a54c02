# A stand-down does not name someone who needs help and is revoked

Found by an independent test of the fixes to roll calls.

**How it shows.** She calls for help, and her phone is revoked. `close` cannot tell her, but does not name her, and exits with 0 even if she is the
only one who was asked.

**Cause.** `reportStuck` in `cmd/driftwood/rollcall.go` lists only the states `not_reached` and `revoked`, and hers is `help`.

**Fix.** It reads the `help` rows too. It costs nothing.

**Test.** `TestAStandDownNamesARevokedPhoneThatHadCalledForHelp`.

**Script.** `cases/bug-client-stand-down-skips-a-revoked-call-for-help`.
