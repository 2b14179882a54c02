# Mail while a cell is down

## The problem

With all three relays of a cell down, or two down and the third restarted, its people received nothing until somebody reached the
offline signer. Their status had no warning, senders saw `queued` with no reason, and a new roll call missed them.

## Three designs

| | What it needs | Why it won or lost |
| --- | --- | --- |
| The next cell saves the mail | A second set of owners, hand-offs both ways, and a new meaning for `saved` | Not built. Promise 2 would depend on which cell a sender believed to be down. |
| Entry relays copy each `Upload` and `Offer` to the next cell, which pushes them | 170 lines | Tried on 4.0.0. Texts took 1 s, and 14 s after a start. But a text over 4 KiB blocked all later mail, since blobs have another way. Any relay's `Want` had saved mail uploaded again. Its acks counted as an owner's, so a thief's ack ended the sender's copy. |
| A link from device to device, carried by relays, with the camp's exchange on it | A small transport | Chosen. Files, long texts, kept copies and the rules for restored phones were all there, and in the simulation's checks. |

## Choices within it

- **Relays say that a cell is down.** A sender whose mail is already saved polls hours apart, and would not have noticed.
- **Every frame has a tag,** under the key that `proof.Pairs` derives for the two devices. A signature on the acceptance alone would have
  left `Want` and `Fetch` open to a liar, who could then have had a file sent without end.
- **Calls wait at the stand-ins until they are accepted.** Otherwise a phone that opens its app waits for each sender's next try, up to
  five minutes. One that was only handed over would be lost in a link that is dead unseen.
- **The recipient asks for calls.** A dispatcher's link would otherwise take thousands at once.
- **A replayed call ends nothing.** All three stand-ins have each call, so one that is not on the way could have ended every passage.
- **The window follows the delay.** The camp's exchange sends 256 KiB at once. A device's own estimate of its rate can be a third of the
  truth, and says nothing of the other end's link.
- **Devices do not ask about each other's cards,** as members do. It would triple the cost of an answer to a roll call, and a lying
  stand-in can do no more than a lying owner can.
- **A roll call reuses the eras of a restore.** The doubt outlasts the cell's return, since a cell that is replaced has lost what it held.

## What the storms found

Notes to oneself passed, and were then kept for ever: owners take a question about one's own name as the recipient's, and give no
proof. That failed 37 of the first 200 seeds. They now wait for the cell.

Two rules had taken it for granted that only a camp's members get mail straight from a sender. A new phone trusted its sender to
have asked about every repeat, and a restored one looked for its lost store's acks only once.

In 2 of 760 seeds a copied device was still looking for its gaps two minutes after the cell's return, at the pace of a link that had once
been thin. That search ends by itself, so the storm now gives it two minutes before it asks for rest.

## What it costs

A file goes up once for each recipient, and once more to the sender's own relay, which cannot hand it on.
