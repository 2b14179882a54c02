# A new phone ends a call for help

Found by an independent test of the fixes to roll calls. Open.

**How it shows.** She calls for help, whoever has taken her phone answers `safe`, and the phone is revoked. Her `help` stands again. Once the desk
enrols her next phone, her row turns to `not_reached` and nobody needs help, though she has given no answer.

**Cause.** `peer.counting` in `app/rollcall/rows.go` asks whether the name is revoked now, and not whether the phone that gave the `safe` was.

**Script.** `cases/bug-client-new-phone-ends-a-call-for-help`.
