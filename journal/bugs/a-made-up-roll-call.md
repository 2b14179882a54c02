# A roll call can be made up in another's name (open)

K45. Noted when [recovery](roll-call-after-a-lost-store.md) was built.

**How it shows.** An altered program answers a question that was never asked. The supposed caller shows it as a roll call of its own, marked as recovered.

**Cause.** An answer carries no proof that the caller asked.

**Why it is open.** The caller's signature in each answer would be one. But phones of 3.0.0 do not keep it, and refusing their answers would lose true calls for help.

**Test.** `TestKnownNobodyMakesUpACallInAnothersName`.
