# A false or rewritten ack erased saved mail, or kept a cell unsafe

**Fixed.** An independent test of the relays found both forms.

**How it showed.** A revoked phone and one seized relay replaced a true ack by one with a false signature, and disputed that. The owners dropped it, and with it the five saved texts behind it.
A stolen phone signed an answer of another kind for an id that it had acknowledged. No replacement would then take the letter behind it, so its cell was never safe to burn again.

**Cause.** A later answer replaced an earlier one on its tag alone. And an owner could hand a letter on only with its predecessor or that one's answer, so it had to delete, or keep for ever, a letter that had neither.

**Fix.** An answer replaces another only if its signature is true, and an ended key cannot take back an ack that counts (`mayReplace`). Dropping an answer drops no letter.
A letter that lacks both is an orphan (`mailbox/orphans.go`). A parcel says so, and the next owner takes it. Any liar can say so too, so that owner gives no receipt for the orphan or its followers until the gap is closed.

**What lost.** Keeping both answers, with the loser among the pinned ones, has room for two meanings of an id, and a thief can make three. A key with the kind and the sender in it needs every store converted, and still leaves false signatures.
The first form of `FollowsOrphan` looked one step back. A liar who handed in two letters in reverse order could then have stopped a pair's receipts until the recipient connected.

**Cost.** One signature's check when an answer is replaced. A flag in the index row, and a byte for each letter of a parcel that has an orphan. A relay of 5.0.0 still refuses an orphan.
A phone that still has its name can delete its own mail, as before.

**Tests.** `TestARevokedPhoneAndALiarEraseNoMailWithAnAckThatTheyRewrite`, `TestABurnSettlesAndKeepsTheMailBehindAnAckThatItsSignerHasRewritten`, `TestALetterThatALiarCallsAnOrphanGetsNoReceiptBeforeTheOneThatItNames`.
Two tests of `mailbox` asserted that letters go with a false ack. One now asserts that they stay, and the other has lost that half.
Scripts: `v5-core-revoked-phone-and-one-relay-erase-saved-mail`, `v5-core-one-rewritten-ack-keeps-a-cell-unsafe-for-good`.
