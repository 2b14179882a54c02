# Receipts for later letters saved an earlier one

Rows K1 and K2. The model of letters found K2, and a reading of the code K1. An independent test then showed K2 on the real programs.

**How it showed.** A text was shown as `saved`, and no relay had it. When its sender was lost, it never arrived.

**Cause.** A sender took a receipt to cover all the letters before. But an owner also takes a letter on the ack of the last, and the recipient may have skipped
one before that: she refused it, or another copy of the sender cancelled it.

**Fix.** Each letter needs two receipts of its own. An upload always earned them, so the calm path is as it was. When they are lost and two owners have taken a
later letter, the sender offers each missing one by itself. A relay of 3.0.0 answers such an offer too, so the wire has not changed. A pouch's reply now
has every receipt, where it had the last for each name.

**Three mistakes.** The rule that nothing is sealed behind a second sealing guarded one case of this, and was taken out. Each refusal in a backlog then sent all the rest again, so it is back.
And after a burn, a letter was confirmed again by its two remaining receipts, and nothing then counted them. Last, a message whose letter was acknowledged kept its receipts
when it was sealed for a new phone, and so was not sent. Six of 6,000 fresh seeds failed by that, and `TestReceiptsForOneSealingDoNotCountForTheNext` shows it.

**Cost.** Each letter whose receipts were lost costs about 250 bytes more, and they come a round trip later. So does each that a pouch has posted, once its sender has a link.
A message can be `saved` before an earlier one is. Beside relays of 3.0.0, a pouch shows only its last letter to each name as being at the relays.

**What is left.** A sender that still runs 3.0.0 goes on drawing the wrong conclusion. No relay can know of a letter that never reached it.

**Tests.** `TestReceiptsBehindAnAckSaveNoEarlierLetter` and `TestSavedTakesTwoOwnersReceiptsForEachLetter`, which takes the place of a test that asserted the old rule.
The model of letters has both cases that it left out, and loses mail in each without the rule `ownReceipts`.
