# Talking only to the last release

## The problem

By 4.0.0 about 1,650 lines did nothing but let old programs run. Commands had a fallback for each thing that a running 3.0.0 did differently.
The package kept 2.1.0 for a change-over. And relays had a copying protocol of their own for the acks of 2.1.0 and earlier, on which "settled" waited for good.
Every new design had to live beside all that. Stored formats are another matter: their readers stay, and every sample still opens.

## Naming the release

Releases 3.0.0 and 4.0.0 both say protocol 3, so no handshake tells them apart.

| Option | Why not |
| --- | --- |
| A field in `Version`, the first frame of each link | It costs bytes at every roster, and would need a second way to refuse a peer, with its own words for users. |
| More bits in the certificate's serial number | 4.0.0 takes such a certificate for a web server's. |
| **The newest protocol is the major release's number.** | Chosen. It costs no byte, and the refusal that exists already serves. It does not name a minor release. |

The local API's status gives `release`. A running 4.0.0 is known by its `format`, which 3.0.0 lacks. So one check in `app/share` refuses anything older, for every command but `wipe`.

## What stays for 3.0.0

A relay or a phone of 3.0.0 can still connect. A clause went if its removal only makes that program wait, or leaves it in doubt. These stay:

| Clause | Without it |
| --- | --- |
| A receipt's tag is never zero (`mesh/tags.go`) | Such a phone would call a message saved on a lost disk's receipt. |
| A census is also taken from a note's header (`rollcall/census.go`) | A recovered roll call would seem to have everyone. |
| A roll call waits a little for the relays' time (`rollcall/send.go`) | Such a phone would keep a wrong end for good. |
| A long text waits until relays have taken a part (`pouches/parts.go`) | It would leave, could not be cancelled, and would never arrive, with no word of why. |
| A posted letter stands for those before it (`outbox/pouch.go`) | One text would leave on each trip of a stick, which can be weeks. |

## Old acks and turns

An old ack told a restored or new phone that its lost store had taken an old letter. A turn gave the order of a sender's two stores. [Both were built](converting-old-mail.md) to keep old mail exact.

Now a phone hides what its own store has taken, and marks every other old message `may_repeat`. We first meant to mark them only at a phone that knows of a restore. But a folder
that is put back by hand knows nothing, and only an old ack had told it. So no converted store can prove that a message is new.
Old letters go by their dates. From the first that does not follow the one before, they are marked `order_unknown`, or `late` if their sender's cards show it. So is [all old mail that is sent again](bugs/an-old-backups-mail-passed-for-whole-and-in-order.md).

A letter whose predecessor a lost copy took had been freed by the old ack. Without that it waited for all three owners, and so for ever beside a dead relay. It now waits as long as for any earlier mail.

Release 4.0.0 still expects old acks, in three ways (`relay/legacy/release4.go`).

- Its relay is not settled until each cellmate has taken them. A new relay says at once that it needs no more.
- Its phone holds its first message for their list. A new relay gives an empty, partial one.
- Its phone takes a reply without them for proof that old mail is new. A new relay knows such a question by its subjects, and says "unknown", so the phone marks the mail. "Unsure" would have held a late letter until the phone was upgraded.

Keeping the stored acks, and only ceasing to copy them, lost: it keeps 300 lines, and after two burns it gives the same false proof.

## What it costs

- All mail that is still under way from 2.1.0 or earlier is marked `may_repeat`. A network that has run 3.0.0 or 4.0.0 for a while has almost none.
- A folder of 2.1.0 or earlier that is put back by hand learns of its gap only if a later letter or ack shows it. Until then it uses the lost folder's positions again, which a script's cursor detects.
- If 4.0.0 runs that folder, its repeats are marked `order_unknown` and not `may_repeat`.
- Relays that ran 3.0.0 or 4.0.0 keep the rows of old acks, which nothing reads.

`TestOldMailIsNeverRepeatedWithoutAMark` has the three kinds of phone. `TestReleaseRollsOnFromTheLast` takes a network of 2.1.0 to the real 4.0.0, and then rolls it on under load, with a burn.
