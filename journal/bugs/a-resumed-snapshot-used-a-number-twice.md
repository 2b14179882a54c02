# N12 and N32: a resumed snapshot used a letter's number twice

**Cause.** A copy of a running process went on with its original's segment. Two texts then had one key and one nonce (N12).
And the ack of one deleted the other, saved though it was, at an owner that had lagged (N32).

**Fix.** A letter's key follows from its id, which is a hash of its text, so no key seals two texts. An ack names that id,
and owners keep both letters.

**Tests.** `TestTwoTextsToANewRecipientStaySecret` and `TestAResumedCopyDoesNotEraseItsOriginalsSavedText`.
