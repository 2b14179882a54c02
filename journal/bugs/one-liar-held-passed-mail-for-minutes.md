# One liar held passed mail up for minutes

**How it showed.** The sender lived in the cell that stood in, and one relay of it dropped letters, both as entry relay and as stand-in.
A text took up to nine tries, with waits that doubled, and one seed of three missed the test's two minutes.

**Cause.** A failure shunned only its stand-in. If the entry relay was to blame, that shunned the honest one, and the next try went to the liar.
From the third try on the entry relay was left to chance.

**Fix.** The sender counts how often each relay was in its last eight failed passages to that name, in either part, and tries the least suspect.
In 450 texts none took more than four tries.

**Test.** `TestALiarThatIsBothEntryRelayAndStandInCostsFewTries`.
