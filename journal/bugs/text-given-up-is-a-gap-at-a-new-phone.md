# A text that was given up is a gap at a new phone

Open.

**Who found it.** An independent test of long texts that are given up.

**How it shows.** A text is given up while its recipient is off, and her phone is then replaced. The new phone gets all her mail and the notice, yet reports an `unsure` gap. `revoke` says that a letter waits. `recover` also counted the notice as a message, which is fixed (`TestARecoveryCountsNeitherATextThatWasGivenUpNorItsNotice`).

**Cause.** The text's letter stays in the former phone's mailbox, where `strandedLetters` in `relay/mailbox` lists it. The new phone never sees that letter, and so never refuses it.

**Script.** `cases/bug-client-text-given-up-is-a-gap-at-a-new-phone`.

**Test.** `TestKnownATextThatWasGivenUpIsNoGapAtANewPhone`.

**Not tried yet.** The owners' list names senders and no letters, so the new phone cannot match the notice with it. A fix must add the letters to that list, and must not let a thief hide a true gap.
