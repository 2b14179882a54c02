# A refused letter was called saved

Found by seed 9400159 of `TestRandom`, at 08832bb0.

**Cause.** A receipt covers the letters before its own, because an owner takes a letter only if it has the one before, or an answer to that. But that answer may be a refusal.
Here one owner had a letter. The recipient, whose store had been emptied, refused it. A second owner took the next letter on that refusal, and gave a receipt. A lying entry relay
passed on the receipts and hid the refusal. The sender showed `saved` for a message that only one relay had ever had, and that none had any more.

**Fix.** An owner that takes a letter on a refusal notes the refused ref in the letter's index row, and the letters behind it inherit that. For such a letter it shows the refusal in place of a receipt,
until the refused message is acknowledged. The sender then seals them all again, as it would have had to. Ordinary mail costs no further read.

| Also considered | Why not |
| --- | --- |
| Reject an upload that follows a refusal | The letter still comes from a cellmate, as it must, and an `Offer` then earns the receipt. |
| Walk back through the queue for each receipt | It reads the disk for every letter of a long backlog. |
| Store one bit, and not the ref | If another copy of the sender got the message through, the rest would get no receipts for as long as the recipient stayed away. |

**Test.** `TestARefusedLetterIsNotSavedByReceiptsForThoseBehindIt`, with and without a restart of the owners.

**What is left,** by reading. A recipient passes over a refused letter after 55 s, if the next one opens. An owner that has the ack of that next one sees nothing amiss, and its receipt for a third
covers the first. The first is shown as `saved` if, all that while, the sender hears receipts but no refusal, which honest relays send before them. It is sealed again once the refusal gets through.

## The seed that looked like it

Seed 9419447 failed with "saved, and on no honest disk". That was a fault of the check.

A store that has lost its keys may refuse saved letters, and the check then leaves the message to its sender. It holds the relays to it again once a *sound* sealing is saved. But it learns that a sealing lacks its key
only when that reaches the recipient. Here a copy of the sender had sealed the message a second time, under the same lost grant. That letter was called saved while still on its way, and so was taken for sound for good.

The check now remembers which letter it took for sound, and looks at that again at each refusal. With only this change the seed passes, and the message arrives 1.3 s after the false alarm.
