# An old release met letters to many

**How it showed.** A phone that was put back on 4.0.0, or restored there, got none of a sender's mail from that sender's next list on. And a spare of 4.0.0 that was off when the roster line was signed could be seated with only a warning.

**Cause.** Both conditions of the form were checked once. A sender stored for good that a key reads it, and the relays' releases counted only when the line was first published.

**Fix.** The owners check both for as long as it matters.

- An owner keeps a key's "no" as well as its "yes". It says no for every key while a cellmate has named an older release.
- It refuses such a bundled letter as `TooOld`, and says the same when a sender polls a letter that waits for such a key.
- That word has no proof, so the sender only asks the owners again. If two say no, it seals the letter again singly, with the mail behind it.
- `publish` refuses to seat a relay that answers with an older release.

A relay of 4.0.0 that is seated all the same is not handed the letters to many that already wait. So its cell is not called safe to burn until it is upgraded or those are delivered.

All of this was also run with the real programs of 4.0.0, in one cell with 34 phones. Before the fix the phone that went back got nothing more. After it, it had its mail within 4 s.

**Not chosen.** Asking before every list: it misses a letter that already waits, and sends a list singly whenever owners are slow. Refusing the form even with its tag: a liar could then block a letter whose text is erased. Shunning an old relay: it would miss rosters.

**What is left.** A letter that already waits needs its sender online, and an erased one cannot be sealed again. Otherwise it waits, with the mail behind it, for the phone's upgrade.

**Tests.** `TestAPhoneThatHasGoneBackToAnOldReleaseGetsItsMail`, `TestMailForACellWithAnOldRelayEndsUpSealedSingly`, `TestOneOwnerCannotHaveALetterToManySealedAgain` and `TestARosterSeatsNoRelayThatSaysItIsTooOldForLettersToMany`.
