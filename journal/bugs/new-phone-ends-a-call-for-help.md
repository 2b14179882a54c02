# A new phone ends a call for help

Found by an independent test of the fixes to roll calls.

**How it shows.** She calls for help, whoever has taken her phone answers `safe`, and the phone is revoked. Her `help` stands again. Once the desk
enrols her next phone, her row turns to `not_reached` and nobody needs help, though she has given no answer.

**Cause.** `peer.counting` in `app/rollcall/rows.go` asks whether the name is revoked now, and not whether the phone that gave the `safe` was.

**Fix.** Only a `safe` from the phone that holds her name ends a call for help. That covers a replacement with no revocation too.

**Cost.** Someone who was truly safe, and then changed her phone, shows as needing help until she answers again.

**Test.** `TestOnlyHerPresentPhoneEndsHerCallForHelp`.

**Script.** `cases/bug-client-new-phone-ends-a-call-for-help`.
