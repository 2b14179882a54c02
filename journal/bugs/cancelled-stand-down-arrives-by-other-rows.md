# A cancelled stand-down arrives by a row that does not know of the cancel

**Who found it.** An independent test of the [fix for cancelled words](roll-call-notes-carry-cancelled-words.md).

**Promise.** A `cancelled` message does not arrive (MAIL-9).

**How it showed.** A restored caller closed with "All clear, go outside", and `cancel --post` took back all of it. Someone whom the lost store had added then answered, and got those words.
Another caller closed under 3.0.0 with no link, upgraded and cancelled. The recipient was restored, and got the words.

**Cause.** Only a row knows of the cancel, by `closing` and `unclosed`. A row that `takeFromAnswerer` makes later is owed the call's `closingText`. A row of 3.0.0 has no `closing`, so `Ended` never sets `unclosed`, and `close` cannot send it anew either.

**Scripts.** `cases/bug-client-cancelled-stand-down-goes-to-a-late-row` and `cases/bug-client-stand-down-from-3.0.0-arrives-though-cancelled`.

**Fix.** `cancel --post` marks the call's closing text as withheld, so no later row gets it until the user closes again. A row of 3.0.0 takes its last message for its closing one.

**Test.** `TestACancelledEndGoesToNoRowThatIsMadeLater`. Only the script covers a row of 3.0.0.
