# Closing again sends the text that was cancelled

**Who found it.** An independent test of the [fix for cancelled words](roll-call-notes-carry-cancelled-words.md), which brought it.

**Promise.** A `cancelled` message does not arrive (MAIL-9).

**How it showed.** A caller closed with "All clear, go outside", and cancelled that. He then ran `rollcall close` with no text. It exited with 0, and the cancelled words arrived.

**Cause.** `Close` in `app/rollcall/caller.go` takes no text for the stored one. It refuses any other text, so he cannot end the call without those words.

**Script.** `cases/bug-client-closing-again-sends-the-cancelled-text`.

**Fix.** Closing again sends only a text that is given then, and only to those whose closing message was cancelled.

**Test.** `TestNoNoteCarriesACancelledEnd`, `TestACancelledEndTakesBackWhatIsStillOwed`.
