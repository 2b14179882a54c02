# New owners renewed the wait for a file that was given up

**Who found it.** `FAULTS=all cases/load`, seed 960103.

**How it showed.** A sender gave up a long text with files, and the text arrived all the same. A cell was added in the same second. Two files were still `pending` at rest, and would have been for three days.

**Cause.** [The first fix](a-given-up-texts-file-was-awaited-for-days.md) stored the sender's word by moving the wait's start back. A change of owners starts that wait again.

**Fix.** The word is a flag of its own. Another message's claim on the same file clears it.

**Test.** `TestAFileOfATextThatWasGivenUpIsShownAsLostThoughItsOwnersChange`.
