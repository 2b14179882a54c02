# A revoked key stays revoked

**Problem.** A relay kept one card for each name, the one with the highest serial, and serials followed the clock.
Which keys were out was known only to the desk that had ended them. So a stolen phone came back in six ways, most of
them by the manual's own steps: a backup, a second desk, a retired enroller, an adoption, a relay that had been down.
Each was reproduced on real processes. This replaces [serials from the clock](card-serials.md).

**The rule.** A record names the keys that it ends, an end beats any card, and both count while their signer is
listed. A desk is a cache that reads two owners before it signs. The rule had been model-checked, with a counterexample
for each simpler form. One package, `holder`, now decides for desk, relay and device.

## Choices

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Where do ends go? | A new record format. The card's signed, unused `Extra` field. | `Extra`. Every stored card and pass still parses, and a first card has no terms, so it is four bytes shorter than with a clock's serial. A replacement's card grows by 8 bytes a key and 8 more. |
| A new relay must copy from both cellmates, yet mail must move with one down. | Wait for both at every start: a cell whose third relay is dead never comes back from a power cut. Wait for one: a liar hides an end from the replacement. | Only a new store waits for both, and it withholds only delivery and its word to desks. It gives receipts, so mail is saved on two relays and the old cellmate delivers it. A relay that kept its store has every end that it confirmed. The wait ends after 90 s: without that, a harsh seed with one relay dead and two new stores never delivered again. |
| A whole new cell has no cellmate that knows anything. | Wait for an outsider for ever, which stops a one-cell network after a seizure. Don't wait. | Wait for a relay of another cell or two removed ones, for 20 s at most. |
| How is a retired enroller's work carried? | Sign each card again one serial up, as before. | Sign every record again as it is. The view cannot change, so nothing hidden is undone, no invitation dies, and "carried" is a test that a relay can make alone. |
| How is an invitation withdrawn without revoking? | Sign the holder's card again one serial up, or a keyless revocation if there is none. | A count of its own. On paper the keyless revocation won a tie against an enrolment at the same moment, and cut that phone off. A record that only raised the serial let a second enrolment pass the first unseen. |
| Mail under a void card | Leave it behind, as before, which lost 20 of 20 when the relays were destroyed. Hold up "safe to destroy" until it is adopted, which lets a thief's mail block every burn. | Hand it on like any mail. The new owner checks it against the past roster. |
| Mail from a phone that was lost before the disowning | Deliver under the void card, and so the thief's too. | `adopt` signs a card with serial 0 for each key that the backup knows. It proves mail and gives no name. |
| A revocation that was noted offline, when the name has a new device by the time the relays answer | Compare the clocks of two desks. | Fail and name it. The stolen phone may be one that this copy never saw. |
| A record that was signed and reached nobody | Publish it later as it is. A revocation then ties with the replacement that another desk made meanwhile, and wins. | If no owner has it and the name has moved on, take it back and keep only its ends. |
| When does a device forget an end? | Only when every enroller is replaced. | Also at a new root. A thief of the root can add an enroller beside the true ones, and its ends would otherwise stay on every phone after the succession. |

No cheaper clause was found for replacing every enroller. A colleague's card that the stolen enroller had ended is good
again the moment that the end is void, and nothing in a void record can be believed.

Two cards that the first release signed in one second were ordered by their bytes. Under the new rule they would tie
and cut off a working phone at the upgrade, so such pairs keep the old verdict.

## Testing it

`sim.Office` runs the desk's real commands as coroutines against real relays, and checks them against a model that reads
no record. `TestEachClauseIsMissedIfTakenOut` builds the tests once for each clause with that clause edited out, so the
shipped code has no switches.

| Run | Result |
| --- | --- |
| The first generator, 300 sequences and the scripts for each of 35 clauses | Ten clauses could be taken out unnoticed. |
| Each seed with tastes of its own, which leave some steps out and favour others; commands that stall; seven more scripts | All 35 are missed: 19 by 500 sequences, 13 by a script, 3 by `holder`'s own tests. |
| Seeds 9,000,000 to 9,009,999 | Two failed, both in the product. A cell that was replaced twice took its records from relays of the first replacement, and served a phone revoked since. A withdrawn invitation got the pass of a key that had been enrolled another way. |
| Seeds 9,100,000 to 9,109,999, at `d7265c6` | All pass. |
| With the signer, `publish`, and images put back beside a liar | Three faults in the product, told in [witnesses](witnesses.md) and [stale signers](stale-signers.md). |
| Seeds 87,000,001 to 87,010,000, at `db582c1` | All pass. |
| 45 clauses, of which the six that changed last were run again at `db582c1` | All are missed, about half by 500 sequences. One earlier run said so in vain, since a seed failed with every clause in. The test now checks that first. |

```sh
go test ./internal/testkit/sim -run 'Office$' -seed 87000001 -seeds 10000 -workers 5 -timeout 0
go test -tags long ./internal/testkit/sim -run EachClause -v -timeout 1h
```

**The cost.** With 40,000 names, in one run on a busy machine, `enrol` took 12.5 s and `republish` 5.2 s. The first
release took 7.9 and 2.1 s on another day. Each now reads every record back from three relays.

**Wrong guesses.** The first two failures were the model's. Its probe asked in a phone's name while the real phone was
connecting, and lost its link. And it blamed an enrolment without `--replace` that had only finished the same phone's
enrolment with it.

## The 90 s wait was a real hole

One of 10,000 later sequences served a revoked phone through it. [Witnesses](witnesses.md) replaced both waits in the table above.

## Details that `docs/protocol.md` gave until 5.0.0

| Who | Does |
| --- | --- |
| A desk | Reads two owners that have caught up, under its own roster, and signs the highest serial plus one, ending every other key shown. After a serial that 1.0.0 took from the clock comes 2³³, which is above all such. It gives the owners all that it read, and reads back. It gives a first card to the other keepers too, or for one that is down to the next cell in line. It gives a pass only once three cells, or all, show the card at two relays. If a card has a rival, it ends its own key. It signs a revocation again until that is highest. An end is done when every relay has shown it twice. A revocation that it makes late has serial 0: it ends the keys that were known, and raises the count of withdrawals. |
| An invitation | Dies when its name's serial, or count of withdrawals, rises. For a name with no device, its desk signs a notice with serial 0, so that other desks know of it. |
| A relay | Keeps up to 288 MiB of each enroller's records, the last ninth only for cards and revocations. For a name it keeps 1,024 of those, and as many notices and display names. It keeps each roster that first listed an enroller. By those it checks void records and the mail under them. It shows a device the few records that decide a name. Only an owner that has caught up says that a name has none, and any other relay asks the owners. |
| A new or lost store | Takes what other relays hand on. It takes mail from senders, shows cards, delivers and counts for a desk only once two relays of one cell that lack no record have offered theirs. The relay that it replaced counts. If every cell answers and none has two, `republish --last-desk` stands in. |
| A keeper | Lists its first cards to their other keepers, and sends what they lack. A new keeper answers a desk once it has copied them from two relays of its cell, or from all cells but two. If more are gone, it needs all that are left, and `republish --last-desk`. Other relays cache the cards that they meet, and ask a name's keepers for a card that they wait for. |
| A device | Remembers ended keys until a roster shares no enroller with its last, or has a new root. A `Lookup` may name up to 128 other keys, and the relay sends the records of any that has ended. |
