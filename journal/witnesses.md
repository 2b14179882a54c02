# Who may tell a new store that it knows every revocation

**Problem.** A replacement waited 90 s for its second cellmate's records, and a whole new cell 20 s for an outsider's. Then it
served. One of 10,000 office sequences cut a replacement off from its honest cellmate for that long, and it served a phone whose
end was done. A relay that was put back from an image waited for nobody. Waiting for good, for both cellmates, stops a cell that
has one relay dead.

**What can't be had.** To a new store, an honest cellmate that is cut off beside a liar looks like a dead one beside an honest one.
So it needs a third witness, or it must wait.

**The rule.** An end is done when every seated relay has shown it twice. A store that is new, or is found emptied or rewound,
serves once two relays of one cell, which lack no record themselves, have offered theirs. The relay that it replaced counts.
`internal/relay/cards/witnesses.go` has the cases in which fewer are left.

## The model

It has one end, a cell, its replacements and another cell. Up to three relays are burned, a store is lost, and one relay lies or
is dead. Safety is that no honest owner serves a done end, and liveness that the cell can always be filled. Each row was searched whole.

| Rule | Result |
| --- | --- |
| Two that vouch from one cell | Safe and live, in 33.5 million states |
| The same, with no witness from another cell | Safe and live too. Other cells matter only after more faults than the model has. |
| One cellmate after a wait; one witness; one outsider | A revoked phone is served. |
| Both cellmates and nobody else | Safe, but a liar that says nothing keeps the replacement from serving. |
| An end is done at its three owners | Two outsiders that never got it fill a lost store. |
| A witness need not be complete itself | A liar and another new relay fill a third. |
| Removed relays count for a lost store | They have heard of nothing since they left. |
| A new cell takes one cellmate's word when the other is new | The liar fills the whole cell. |

The model also found what the rule does not cover: two relays are burned at once, and the one that stays lies. Covering it would
leave a cell that has lost two stores delivering through one relay until an operator acts. Desks, chains of replacements and a
network's start are only in the simulation.

## Choices

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Every relay that knew is gone, and there is no other cell | Serve after a wait. Serve at once if all three say that they are empty. Wait for a desk. | The desk, whose `republish` was already the runbook's next step. Three volumes left unmounted would otherwise let a stolen phone in. Mail is saved meanwhile, and `status` and `publish --wait` say what to run. |
| When may a desk stand in? | Whenever it runs. Only if no cell can vouch, and all three of the cell answer it. | The second. A ledger may be stale, so the desk passes on what the honest relay still has. |
| Does a cell that lacks records count as safe to burn? | No. Yes, but nothing is safe to destroy. | The second, or `publish --wait` would wait for the command that follows it. |
| How is an image found out? | By the stamp that follows new mail. By one after each revocation too. | The second. An idle relay had made no stamp since the image. |

A relay in any cell that is down now keeps a revocation from being done, and is named. The exit status is as before.

## What the seeds found

- Old relays were called safe to destroy before their heirs had two witnesses. The first mend asked two heirs, and one was the liar.
  It now takes a whole cell.
- A liar among two replaced relays kept silent, and the next replacements waited for it. One silent relay in each group is now allowed for.
- Merging a stand-in store into the volume that returned carried over its "not complete".
- A desk asked a replacement for past rosters before that had any, and never again. It could not check a void revocation, and gave
  the phone a pass: 1 of 10,000 sequences, and older than this rule.
- Writing a release's fixtures, not a seed, found that a network which first starts after a burn had nobody to vouch. It is now enough
  that all but one of the relays that ever sat in the cell have offered, from stores that were not lost. This case is not in the model.
- A dead relay beside two replacements in a row kept the relays that left first from counting: 1 of about 4,000 seeds.
- A revocation that had reached nobody was published later although the name had a new phone, since its serial had counted on from
  a card that had reached nobody either: 1 of 4,000 sequences, and older than this rule. Any new key now takes it back.
- The change moved every seed, and a test that had passed by luck failed. Three owners each sent a revocation for every segment
  that a sender offered, which filled a thin link for 8 s in 2 of 12 seeds. The entry relay now passes on one.

**A predecessor that is no longer listed.** Reading the code found that a replacement which first starts after its predecessor has left
`Removed` looked like an original relay, so one cellmate could fill it. The start's two rules now hold only while the roster names no former
relay. A former key has no cell, so this is so for every cell. The cost is that a network whose very first start comes that late waits for a desk.
It is not in the model, and only a unit test aims at it.

**Wrong guess.** The first rule let other cells vouch only for a wholly new cell, to keep the promise of three owners. It was
longer, and stalled a cell with two new relays and a dead one. Making every relay confirm was simpler.

## Order through a disowning

Owners told a recipient that no earlier mail waited if that mail's card was void, so a successor's mail passed it: 2 of 139,000 seeds.

| Option | Why not, or why |
| --- | --- |
| Hold the successor's mail until the operator rules on the old key | A thief's one letter would block a working phone for as long as that takes. |
| Refuse to enrol a name before `adopt` | It stops the operator in an emergency, and neither failure had an enrolment. |
| **Void mail counts as earlier, and `adopt` publishes its proofs before any name** | A recipient's card is void too, so it gets nothing before `adopt`. By then the proofs are out, and the usual hold covers the race. |

A void key that took the name from the one that asks does not count, or a thief's mail would delay the true phone by 55 s.

## A stolen enroller's share

Each enroller may store 256 MiB at a relay, and 1,024 records for a name. A limit for the whole relay would let the thief shut
out the enroller that disowns him. Evicting by hash would make relays agree, but a thief could then choose hashes that evict true
ends. So full relays differ, and a round skips the cards if neither side's have changed. Without that, three full relays sent
26,624 records in a quiet minute.

## No recovery address

Refusing a script's `init` without `--recovery` breaks scripts that follow the first release's manual, and gives them no address
either. Having devices keep the first roster's mirrors would give one, but a mirror that is seized could then never be dropped, and
would see every device for ever. Only the operator can name an address that she will keep. `init` warns, and a terminal asks.

## Details that `docs/protocol.md` gave until 5.0.0

### Taking over

Under each roster, a relay tells every peer whether it still owes it letters or files (`Owing`). An owner has **taken over** once all but one relay of each cell that may hold its mail
owe it nothing, and it stores that. Those cells are the removed ones, whenever they left, and for a new store or a cell that was added, all others. A store that replaces another also needs both its cellmates.
A removed cell does not count for a mailbox that it cannot have had. A relay whose store is lost counts as the one that may be missing, unless all have spoken.

Before an owner deletes a lost phone's mail, it notes who sent that, for the name's next phone. It gives such notes to each new owner (`StrandedNotes`), which believes two relays of one cell. An owner that gets such mail or notes tells the present phone, by an unasked `Senders` with `Lost` set, and the phone asks again.
A note ends a roster's longest life after a phone first asks.
An owner calls its list of such senders partial while a former owner, a burned relay or a lost store may still bring it mail. For its first 30 days, the phone then asks again after 10 s, and after waits that double up to an hour.

| The owner says | While |
| --- | --- |
| "not yet" | It has not taken over, for 55 s after a start or a roster, or for up to an hour if two relays that owe it mail are in touch. |
| "unknown" | It has not taken over, after that. |
