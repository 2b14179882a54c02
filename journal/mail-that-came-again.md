# Mail that came again after a restore or a replacement

## The problem

The audit broke two checks. In an overload, 4 of 12,568 messages came to a restored folder though the lost one had
acknowledged them 1 to 2 s before its end. And after a whole cell was lost, 6 of 147 messages lay in a gap that was not reported,
since their senders had been replaced. The threat model listed both, with three more ways in which old mail could come again.

**Is the first a fault?** The restored folder had never shown those messages, they were in order, and no gap covered them. One could call
them a gain. But the promise is to a name. A script that follows the manual had handled them at the old positions, and would handle
them again at the new ones. So the checker was right.

## A restored recipient

An ack goes to the owner that pushed the letter, which tells the other two. One that has not heard offers the letter again, and so
may a liar, or a restored sender that uploads it afresh. We weighed these on paper, and built the last.

| Option | Why not, or why |
| --- | --- |
| An owner compares a mailbox with its cellmates before it feeds a restored device | Mends the audit's case and no other. A liar just delivers. |
| The device fetches every pair's last ack as it starts | Shows all gaps at once. But 500 correspondents cost 18 kB from each owner without headers, over a minute at 2 kbit/s, and ten times that with them. |
| Use the hold that orders a sender's chains | A hold drops letters, and so must bar the jumps that reach into them. Those are just the jumps that are needed here. |
| **Ask all owners once for each name, when its mail next comes** | One round trip for each correspondent, on restored devices only. |

The name's frames wait in a queue meanwhile, so that a thief's header can't overtake the saved mail that an owner pushed before it.
For ten minutes the device waits for all three owners, since one alone may have the ack. A silent one costs 10 s, once in each start. After that two
answers will do. It was a day at first, in which a phone that wakes for under 10 s at a time got nothing while an owner was down.

An owner shows no ack of a segment behind waiting mail, because a thief can acknowledge a segment of its own. That left the case in which
both ends are restored: the sender brings old letters back, and they then hide the ack that covers them. So an owner notes when
a segment comes after a later one's ack. Such mail was not saved before the thief could have acted.

## The gap that nobody knows of

With the recipient's folder, the sender's folder and the cell all gone, no record of the mail is left. The device can't know that
something is missing, but it can know that it doesn't know. So it reports a gap as `unsure` when a name's mail goes on along another
chain and fewer than two owners remember the name. That also happens, needlessly, at the first message of a new correspondent whose
phone was once replaced. Owners would have to prove that their cell never lost anything to avoid that.

## A replacement

The sender asks the owners how far the old phone got. That missed three cases, and a script showed each.

| Case | Why it came again | Now |
| --- | --- | --- |
| The sender was restored | Owners keep one ack a pair, and it was of a segment that the backup lacks. | They show that segment's header, which lists the letters before it. |
| The message had a blob | Only letters were asked about. A sender that heard of the replacement before the claim's ack sent it all again. | Claims are asked about too, and two owners must prove the ack. |
| The owners had changed | A lost phone's mailbox is in no round, so a move, a new cell or two burns left its acks behind. | Its letters' acks are handed on beside the rounds. |

The second was behind an excuse in the simulation, for a restored sender's attachment that never reached the replacement. The excuse is gone.

Claims' acks are still not handed on. They are stored by sender, without the recipient's name, so finding a lost phone's would take
a scan of all of them at each roster. A message with an attachment therefore still comes again if its sender was away from before the ack until after
both the replacement and a change of two owners.

`lost_claim_acks_test.go` scripts it. After one burn nothing comes again. After two it depends on the seed, and after three the message with the
file always does, whole, and the text before it does not. If the sender then goes back to a backup without that message before the
file is saved, the replacement has the text and shows the file as `lost`.

Handing these acks on was not built. A new owner holds no claim for a lost phone, so it can't tell an ack from before the loss from a
thief's. Taking one relay's word would let a thief and a liar keep an attachment from the replacement, which is worse than a repeat. A safe
mend needs the recipient's name in the row, a new frame, and the word of two former owners.

## What stays

A header lists 64 starts of its sender. Beyond them an ancestor and a fork look alike ([why](restored-recipients.md)), and a repeat does less
harm than a loss. An ack that only the lost folder or a silent owner has is not known to anyone who can be asked.

## Wrong guesses

- **That the sender could mark forgotten mail delivered at once.** It has no ack for it, and the old key's chain can't go on without one
  if the revocation turns out void. It now waits until it seals for the replacement.
- **That this needed nothing of the transmitter.** A late receipt for such a letter made the sender panic, in one random seed.
- Two of the new scripts passed with their mends taken out, and were rewritten until they failed.

## Details that `docs/protocol.md` gave until 5.0.0

- `Once` (22) marks a send under a key. It holds 8 bytes of an HMAC of the key and the conversation, under the device's own secret, and 16 bytes of an HMAC of each file's SHA-256 under those. The recipient keeps a hash of that field and of all that the message says, and for 150 days of the relays' time shows no second message with that hash. It also acknowledges a mark whose id covers the 8 bytes, and whose sum is that hash under its own secret. A sender that has lost a store adds the empty field `Forgetful` (24), and a recipient that has lost one then asks for the mark. A keyed send to the device's own name has only `Forgetful`. A recipient that puts off a sender's marks first acknowledges a mark of **arrears**, and signs that again with the sum 1 once two owners have them all. If a lost store's last such mark is unpaid, a missing mark proves nothing. So a store that has gone back puts off no marks until two owners have shown that it would replace no unpaid one.
