# A cancelled order arrives

Found by an independent test of the clients and connectors, in 3.0.0.

**How it shows.** A caller with no link starts a roll call, and cancels its message. The order arrives all the same, after his later text, while his
outbox shows it as `cancelled`. Its recipient is on her second phone, and he had not written to her before.

**Cause.** `followCard` in `app/rollcall/mend.go` takes her card for news of a replacement, and asks her again. `Ended` keeps no trace of a question
that was cancelled.

**Fix.** Her row keeps that its first question was cancelled, and no note goes to her until a reminder. Quiet notes that were queued behind that question are cancelled with it.

**Cost.** A few bytes for each row.

**Test.** `TestNoNoteCarriesACancelledQuestion`.

**Script.** `cases/bug-client-cancelled-order-arrives`.
