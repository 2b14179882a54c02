# A roll call's notes carry words that were cancelled

**Who found it.** An independent test of the clients.

**Promise.** A `cancelled` message does not arrive (MAIL-9), and someone whose question is cancelled hears nothing of the roll call (`docs/roll-call.md`).

**How it showed.** With no link, a caller closed with "All clear, go outside", and cancelled that. Its recipient was then restored, and got it in her inbox.
Another caller closed with "Sent by mistake", and then cancelled the question. Its recipient's phone listed the roll call, with the cancelled order as its text.

**Cause.** `Ended` in `app/rollcall/receive.go` keeps no trace of a cancelled closing text, so `tellAnswerer` puts it into every later quiet note.
And a closing text that is queued behind a question is not among its `copies`, though its header has the question's words.

**Scripts.** `cases/bug-client-cancelled-stand-down-arrives` and `cases/bug-client-stand-down-carries-a-cancelled-order`.

**Fix.** A row keeps the position of its closing message. While that is queued, or once it is cancelled, other notes to her speak as if the roll call were open. `close` sends it anew.
A cancelled question takes the closing message with it.

**Test.** `TestNoNoteCarriesACancelledEnd`, `TestNoEndCarriesACancelledQuestion`.
