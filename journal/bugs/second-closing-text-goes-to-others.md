# A second closing text goes to people who had the first

**Who found it.** An independent test of the [fix for closing again](closing-again-sends-the-cancelled-text.md), which brought it.

**Promise.** Closing again is for those whose closing message was cancelled (`docs/roll-call.md`), and a restored phone gets back what it was told.

**How it showed.** A caller closed with "The road is open. Go home", and cancelled amina's copy. He closed again with "Stay where you are. Your road is mined", which exited with 0 and went to her alone.
His table then gave that as the closing text for all. Bilal had the first text, and after a restore he got the second in its place.

**Cause.** `Close` in `app/rollcall/caller.go` overwrites the call's one `closingText`, and every later note to anyone has it. So does a closing message that is still owed.

**Script.** `cases/bug-client-second-closing-text-goes-to-others`.

**Fix.** A call has one closing text. Once anyone has been sent that, closing again takes the same text or none, and a row remembers which it got.

**Test.** `TestACallHasOneClosingText`.
