# A text that was given up was a gap at a new phone

**Who found it.** An independent test of long texts that are given up.

**How it shows.** A text is given up while its recipient is off, and her phone is then replaced. The new phone gets all her mail and the notice, yet reports an `unsure` gap. `revoke` says that a letter waits. `recover` also counted the notice as a message, which is fixed (`TestARecoveryCountsNeitherATextThatWasGivenUpNorItsNotice`).

**Cause.** The text's letter stays in the former phone's mailbox, where `strandedLetters` in `relay/mailbox` lists it. The new phone never sees that letter, and so never refuses it.

**Script.** `cases/bug-client-text-given-up-is-a-gap-at-a-new-phone`.

**Fix.** A replacement that reads the notice leaves a mark with its owners, who then leave the text out of that list. They do so only if the former phone's mailbox holds the same notice, or the new phone has refused the text itself.
So whoever steals the sender's key afterwards cannot hide a gap by a notice. While the notice may still be unread, they list nothing of that sender.

**Cost.** One more ack. Relays of 3.0.0 ignore it, and `revoke` still counts the letter.

**Tests.** `TestATextThatWasGivenUpIsNoGapAtANewPhone`, `TestANoticeHidesNoGapOfMailThatWasSaved` and `TestAChainThatComesAgainHidesNoGapOfAnother`.

## At a restored phone

A restore recalls the lost store's refusals, and the notice does not come again. So the owners counted the letter as waiting, for good.

**Fix.** The old refusal stands for the notice. An owner shows it when such a device postpones the letter, or beside the letter in a reply to a pouch. The device refuses that very letter again, once all three owners say that they lack its body (`mayBeGivenUp`).
If the lost store had refused it only for want of a key, nothing is lost either: no relay has the text, and its sender seals it again as it would have.

**Not chosen.** A mark at the owners could bring the notice back, but it covers every sealing of the text, and a notice must serve once. To refuse any old letter with no body would abandon a text whose upload has only stalled.

**Tests.** `TestATextThatWasGivenUpStaysSoAtARestoredPhone` and `TestATextThatWasGivenUpStaysSoAtAPhoneThatIsRestoredInACamp`.
