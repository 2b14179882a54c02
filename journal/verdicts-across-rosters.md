# Verdicts across rosters, and stores that went back

## The problem

Three scripts on real processes each lost 20 of 20 saved messages while the tools said that all was safe.

- A cell's relays were switched off and burned with three rosters. The signer marks a relay `covered` if its two
  cellmates stay in *that* roster, so each was excused by two relays that the next roster removed.
- Three relays booted without their volumes, settled with nothing, and were called safe to destroy.
- A restored signer gave burned relays their seats back. [Stale signers](stale-signers.md) has that one.

The simulation had run 100,000 seeds without meeting any of them. Its operator never erred, and its only check of a
verdict was on "safe to burn".

## Burns in a row

The missing fact is whether the cell settled between two removals. The signer is offline and cannot know.

| Option | Why not, or why |
| --- | --- |
| The signer marks a relay awaited if the cell's last burn was recent | No span is right: a refill takes a second or an hour. And 60 relays have been replaced in 79 s, safely. |
| Await every removed relay of a cell that has two | Two dead relays burned a week apart would need a write-off, with a false "mail may be lost". |
| The desk notes that it saw the cell settled | Right for that desk. Any other, such as a timer's, waits for ever. Kept as a second witness. |
| Each relay keeps one number, "whole up to version *w*" | It sticks after a written-off cell, since relays never hear of a write-off. |
| **Each relay keeps the removals after which it saw the cell settled, and passes them on** | Chosen. |

Removals with no such fact between them count as one. A relay that was burned alone is awaited if another of that run has
not handed over. A relay believes the fact from two relays of one cell, so it outlives all who saw it:
`TestRelaysRememberThatACellSettledBetweenBurns` burns seven in a row and then the cell. Relays that were burned alone
have no say, since over time several of them may be liars.

Two things turned out to rest on `awaited` too: a removed relay handed on its cards only if awaited, and only an awaited
one was shown the new roster. In a network of one cell, three relays that come back know only of each other. Both now hold
for any removal that is not mended.

## Lost stores

A relay notes its stamp beside its key, and every other relay and the desk keep it. It renews the stamp within 5 s of
storing mail, so a copy taken while it runs is found out too.

The first design ended a loss once "every cellmate that lost nothing, one at least" had refilled the relay. That is false
for two: mail that was saved while the third was down is gone, and the check passes. So a loss ends only when both
cellmates are sound. Two lost relays wait for each other, with no further state, until a disk returns or the operator
writes the loss off. Mail moves meanwhile.

A write-off stays at the desk. Telling the relay would need a key that `status` does not unlock, or else anyone could
silence the alarm. The cost is that such a relay says so for a roster's longest life.

## What went wrong on the way

| Found by | Fault | Change |
| --- | --- | --- |
| Reading | A relay could be cleared by a cellmate that had gone back too, and had not yet heard so. | `Finished` says whether both cellmates have checked its sender's stamp. |
| Reading | A spare that booted empty would have held up the cell that it joined. | The note is written only once a relay has a seat. |
| Reading | Putting the true disk back is itself a rewind of the stand-in. | The note names the missing store, and says whether the stand-in held mail. |
| Harsh, 1 of 60 seeds; later 1 of 1,500 | One lost store in a cell that was then replaced held up the verdict, though it was the only fault. | It is safe once its cellmates have handed over or settled. |
| Harsh, 6 of 600 seeds | After the copy was stopped, a restarted relay called itself copied again, from the copy's last stamp. | Only a stamp that answers this very start counts. |

Two copies displace each other's link at every peer, and each dials again after 50 ms. Once it knows, the copy that no
peer can dial waits ten minutes, and the other 5 s.

## What a later review found

Each has a test that failed before its fix.

| Fault | Change |
| --- | --- |
| A thief's roster removed a cell, which handed over. After the succession its true removal was called safe at once, on the old facts. | Desks and witnesses note the removal's version. A relay that a former root removed, and that still answers, must settle again. |
| Witnesses outweighed a removed relay that had since been shown a later stamp. | They count only if it is down, or says that its store is sound. |
| A rewound relay on a slow disk said `Finished` before it had shown its stamp, and a burn counted as mended. | Until then it says that it lacks mail. |
| A signer whose clock was a year ahead dropped every removed relay, with whatever it had yet to hand over. | None is dropped after a gap of more than a roster's longest life. |
| Relays that started without their blobs' files called themselves settled. | That is a lost store. |

## A cell that a liar has overfilled

A liar can hand each honest owner other mail of a stolen phone's, up to the room for hand-offs. They then refuse each other's, and never
settled, even once it was burned. Any fixed room has that fault, since the liar fills it first. Leaving refused mail out of "settled" would let
replayed mail push out saved mail. So the room between cellmates triples with each burn that is not yet mended, and the burned relay gets none of
it. Doubling is too little, since each owner passes its limit by a few letters.

## Limits

A cell that goes back whole is found out only by another cell or by a desk that has a later stamp. A removed relay of such
a cell can say that it is settled before any of those reaches it, and is believed if it is then switched off.

## Details that `docs/operating.md` gave until 5.0.0

A new relay learns these times from its cellmates, so they are kept for as long as the roster lists the burned
relay. If a device's whole cell was lost, or its mailbox has moved, the time is when its new relays saw it.

The exposure of a mailbox is not always a plain yes or no:

| Exposure | Given when |
| --- | --- |
| "yes, if enrolled then" | Fewer than two relays from before the burn are left, so nobody can say whether the name was enrolled before or after it. |
| `unknown`, or null | The mailbox may have been in another cell at the time. Either a cell was added within a roster's longest life before the burn, or a cell was retired after the burn and this folder was not used in between. |

With `--count`, `devices` and `evidence` print only totals. Each relay counts its own cell, and the median of
the three figures is used, so that one liar cannot skew it.
