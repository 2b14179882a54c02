# Claims under the new message layer

## The problem

The design of letters was model-checked without files: a large body was one bit, and attachments were left out. Its two
rules for files were short. A claim names its message's id, its ack is an ordinary answer, and an owner gives it up once
both are acknowledged. A file has more ways to go wrong than a text, since its two acks travel apart, and a liar may
pass on one without the other.

## The model

`internal/testkit/model/claims` has one message with a file, and a text behind it. The file is an attachment or a large
body. There are two honest owners and a liar with no state. The phone may be restored from any earlier state, or replaced.
An owner may be burned, settled or not, and all acks may grow old. At every state the liar falls silent and the rest go on,
once with the sender destroyed and once with it alive.

| World | States, attachment | States, large body |
| --- | ---: | ---: |
| The liar alone | 58,617 | 17,286 |
| Acks grow old | 141,969 | 44,540 |
| A burn | 270,324 | 108,255 |
| A burn, and acks grow old | 630,373 | 259,940 |
| A restore | 1,249,201 | 257,197 |
| A restore, and acks grow old | 3,055,357 | 663,885 |
| A restore and a burn | 5,832,701 | 1,623,757 |
| A replacement | 7,640,397 | 1,185,294 |

The last five need `-tags long`. A replacement first took 45 million states. Forgetting what no rule reads again, and taking mirrored owners as one, cut that to 7.6.

Each of 23 clauses is taken out in turn, and the search must then find a broken promise. `go test -v` prints those traces.

## What the first rules missed

| Trace | The clause that ends it |
| --- | --- |
| The old phone takes the text of a message and not its file, and is replaced. A liar gives the new phone the next letter first. The phone asks about its `after`, two owners count the old ack, and the id becomes known. The message that was sent again is then dropped as a repeat, with its file. | A former key's ack makes an id known only with that letter in hand, and only if its claims' acks count too. |
| The sender seals two messages for the new phone, and only then hears that the first was delivered to the old one. It drops that letter, which the second names. | A former key's acks deliver a message only before it is sealed for the new key. |
| The sender hears the claim's ack, deletes the file, and must send the whole message to a replacement. | A claim is answered only when its ack and its message's are both in hand, at senders as at owners. |
| The phone takes the letter and leaves the file for a month. The message's ack expires, and the claim then has neither letter nor ack. | A claim pins its message's ack. |
| A cellmate lacks both the letter and its ack, and so never confirms the claim. The same happens to a sender that offers it. | A claim is handed on and offered with its message's ack. |
| A restored phone does not know the message, so it never answers the claim, and the owners keep the file for ever. | A notice shows the message's ack. |
| A replacement answers a repeat's claim, or a phone answers one twice, and the sender is told that a file which came was missed. | The phone stores each claim's answer, and a replacement copies its predecessor's. |
| One owner missed the ack of a large body. The others delete the body, the phone is restored, and the acks are lost to age or to a burn. That owner pushes a letter whose body is nowhere, and saved mail waits behind it for ever. | A phone that went back passes over the letter before, if the owners lack its body. |

The last needs two faults, and appeared only when worlds were combined. The first draft of the model was passing by then.

One hole was found while writing the frames, and not by the search, which has one claim. A notice gave the claim's id
beside the message's. A liar could name a known message and the id of some other claim, and the phone would call that
file missed. The notice now has the sender's key, and the phone works the id out.

## Choices in the relay

- **A claim is kept under its ref, and not its id.** A restored sender may seal a message under another date, and then signs
  another claim with the same id. If the newer displaced the older, a liar could replay the older and unseat a claim that had a receipt.
- **Claims watch the mailbox.** The first layer had its own table of claims' acks, its own frames to hand those on, and its own count of
  witnesses: 260 lines. Now a claim ends when the mailbox stores the second of two ordinary answers, by whatever way that came.
- **A claim whose letter was refused is owed to nobody.** No peer would take it, so it would have kept its cell from settling for the 72 hours
  in which it waits for a new sealing.
- **A peer's word that a claim is acknowledged confirms it, even without a true ack.** A liar can as well say that it holds the claim. Demanding the proof
  would only let a phone that tags false signatures keep a cell unsettled. The claim is deleted only on true acks.

## Not modelled

Several files in one message, quotas and lent room, a restored sender, a refused letter, a moved mailbox, an owner that is out of reach when
the phone asks, and a thief of the recipient's key beyond the liar's word. A restore together with a replacement was not searched to its end.
