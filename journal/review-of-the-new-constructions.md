# A review of pouches, forward secrecy, camps and deals

These four constructions were read, in their code, by somebody in the project who wrote none of them. **This is no outside audit.** It was one short reading with some
directed tests. Nothing was proved formally, and side channels were not looked at.

No fault was found in how any of them uses its primitives. Four were mended in the rules around them, each with a test that failed first. [A fifth stays](#keys-that-are-skipped-far-ahead).

| Fault | Who could cause it | Harm |
| --- | --- | --- |
| [A passed-on reply spoke for an owner](bugs/a-passed-on-reply-spoke-for-an-owner.md) | One lying relay, with an ack by a stolen phone | Its replacement lost saved mail that came by pouch. |
| [A stick dated ahead](bugs/a-stick-dated-ahead.md) | Whoever held the stick once | Later honest trips brought no mail. |
| [A retired enroller could deal](bugs/a-retired-enroller-could-deal.md) | The holder of that key | A device cut off |
| [A replay took a file's ack](bugs/a-replayed-pouch-took-a-files-ack.md), which the author had suspected | Any courier | A late `delivered` |

## The library

Read in Go 1.26's `crypto/hpke`: `info` enters the key, the nonce and the exporter's secret, and those three are derived apart, so a reply key says nothing of its pouch's.
An export-only context refuses to seal. The hybrid KEM takes any 32 bytes as a private key, and checks an encapsulation's length before it slices it. Base mode proves no sender,
and each use here adds a signature.

## Pouches

| Question | Finding |
| --- | --- |
| Can a carrier read or forge? | No. The signature covers the relay, the id and the encapsulation, so a relay cannot seal a pouch again either. Each relay has its own reply key, and replies have random nonces. |
| Does a session lean on TLS? | It takes acks without a signature check, and the pouch's signature stands in for the link. Only seven kinds of frame are played. The card is judged again before any mail is added. |
| On freshness? | The session has no seat, feed, sighting, proof or roll. It did lean on secret question numbers, which was the first fault. |
| Can anything look saved or delivered? | Receipts make only a note. An ack needs the holder's signature, and the replies' records are taken first. A lying relay and a courier who drops the other replies can hide a revocation, as a liar on a device's only link can. |
| Does a clock move? | Only by a signed roster. This was read, not tested. |
| Replayed acks | A revoked key's pouch gets no session. Any other's acks are true, and an ack counts by when it came. |
| Replayed uploads | They end with the pouch's roster. If that outlives the owners' 30 days of answers, the letter is stored again, and the recipient, who keeps ids for good, answers it as a repeat. |
| Stamps and serials | No stamp can be in a pouch. What a greeting is shown goes only into the sealed reply. |
| Replayed replies | They open only while the stub is kept. A phone that is put back without `restore` has its old stubs again, so a courier can give it mail that its lost copy had. |
| A searched stick | It shows relays' keys, sizes and times. Slots need the carrier's secret key, but stay the same from trip to trip. |

## Forward secrecy

| Question | Finding |
| --- | --- |
| The zero nonce | A letter's key covers its id, which hashes the salt and the text. So twins and restored copies never seal two texts under one key. |
| Routes to a deleted letter's key | The seed loses a tree's root as it is first used. A leaf goes in the transaction that stores the id, on the one path that relays, neighbours and pouches share. The sender's key goes with the ack, before a nearby message is kept. A blob's key is only in the label. None was found beyond those that the manual lists. The store's own erasure was not examined. |
| Downgrade | A refusal must be signed, and name the very letter. An ask is answered once. A grant opens only with its ask's key, on its own route. Relays can only delay a grant. |
| Destroying keys | A leaf is erased only for a letter that opened, and its key is bound to the whole id. So a thief can't use up the leaf of saved mail, or reach another sender's tree. |
| The marks | They say what the manual says. "Receiving" describes only the last message, which may be a hidden one. |

### Keys that are skipped far ahead

Each protected letter leaves a row of a kilobyte or so, until its ticks are old. The sender picks the tick. So with one that is centuries ahead the row stays, even after
that sender's revocation. A repeat of one id will do, and shows the user nothing that she could delete. A test showed 200 such rows outlasting the pruning.

| Option | Why not |
| --- | --- |
| Also prune what was skipped long ago, and lies over 32 days ahead. Built in "Prune skipped keys that lie far ahead", and removed in "Keep skipped keys that lie far ahead after all". | The model has the trace. A sender whose clock was once far ahead keeps such ticks for good. Restored from yesterday's backup, it goes on in just those rows, perhaps months later. |
| Do that only for ended keys | Such a sender's last mail may still wait. It needs the day on which each key ended, and a way from a tree to its key. Neither is stored. |
| Refuse a tick that is far ahead | Saved mail would rest on the recipient's clock. |

Saved mail comes first, so none was kept. [A horizon at both ends](bugs/skipped-keys-far-ahead.md) was tried later, and lost mail too.

## Camps and lending

Each proof covers its side and TLS's exported binding, so it can be neither reflected nor carried to another link. The card's key signs that proof. TLS keys are new for each link.
An advert is bound to its address. A loan leads only to the host that was dialled, under a pinned key. No fault was found. Two limits were added to the manual: the code alone
is enough to collect every member's card, and a lender may never hear that a borrower is revoked.

## Deals and gates

A deal's signature covers the network's name, the device's name and its key, and all deals have one size. The ephemeral key is derived from the enroller's secret and all
that is sealed, so the zero nonce is safe. Paths are compared in constant time, and a gate dials the very string that it has looked up. The ledger's key follows from the
enroller's, so it hides nothing from whoever can open the desk's key.

Left as it is: a device keeps only one deal that came ahead of its enroller's roster. Another device can displace that with junk, while the desk shows `delivered`. A link mends it.

## Fuzzing

Of the new parsers, only frames and key spans had a target. Pouches, replies, packets, sticks, pipes, camp codes, deals and their links, asks, grants, a gate's paths and answers,
bridges' addresses and the new rows now have theirs. No target plays a fuzzed pouch into a running relay.

## Changed tests and checks, read a second time

| Change | Verdict |
| --- | --- |
| A minute more for acks in `TestPouchesPassABacklogInTurnsAndThenShrink` | As strict about pouches. No stick moves in that minute, so four trips must still carry everything. |
| A storm's journeys have legs of up to 40 s, not 45 | It seems to hide nothing. With 45 again, `Random` and `Harsh` passed the 600 seeds from 6600000. |
| `ackIsLost`, `watchLives`, `mayTakeLate`, `hadGivenUpOn`, `hasUnreportedAck`, `mayBeRecalled`, no exile under `only`, no audit while all sleep | Each is tied to the fault that it excuses. `mayTakeLate` has no directed test. |
| `excuseRotBeside` | Right for its message, but it also relaxes the checks by name, and writes off lost stores, for the rest of that run. It has no directed test. |
| `easeBlockade` | Too wide. It unblocks any device with no stored deal, whatever the cause, so storms would miss a bug that erased deals. |
| `isOwedToReplacement` | Too wide. Any ack that was sent to a relay excuses, even after its key had ended. So storms would miss a recall that such an ack prevented. |
