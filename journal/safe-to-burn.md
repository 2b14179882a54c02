# Judging "safe to burn" from outside

**Problem.** Each relay knows only whether it is settled itself. The operator needs a verdict on a cell, from relays of
which some are dead, lying or already destroyed. Relays keep no shared state, so the verdict is computed by the tool.

**Which relays may still hand mail to a cell?** Its own, the ones that it replaced, those of a retired cell, and, if
the cell is new, all the others. The roster did not say which cells are new.

1. *Assume that any relay may.* Safe, but one dead relay makes all 20 cells unsafe, and an alarm that is always on is ignored.
2. *Infer it from whom each relay says that it waits for.* A relay that is down, or still on the old roster, says nothing,
   and those are the ones that matter.
3. *Record in the roster when a cell was added.* One field. We chose this. A cell counts as new for a roster's longest life.

**A destroyed relay cannot repeat that it was settled.** Remembering it only on the operator's machine would give two operators
two verdicts. So a removed relay tells the others, and two witnesses of one cell, of whom one is honest, stand in for it.
Two witnesses from different cells do not: there may be a liar in each.

**A seized cell never hands over.** A timeout would turn possible loss into a green light without anyone deciding. The
tool says what may be lost and waits until it is given `--write-off`.

**A wrong guess: that the tool could keep no state.** Two runs showed otherwise. In the runbook test, every renewal after a
seized cell waited again for the relays that had been written off. In a lab run with one cell, the witnesses of a handover
were themselves retired, and the cell was never safe again. The options for the second:

1. *Count a relay as handed over once a later removed relay of its cell is.* Unsound: a relay is settled without waiting for
   the ones that it replaced.
2. *Let new relays inherit the testimony of two removed ones.* Relays are often removed because they are captured, and two
   such could then have an honest relay destroyed early.
3. *Note both facts in the operator's folder.* Neither ever stops being true, so an old note is never wrong. An operator
   without the notes errs towards waiting, and can write the relay off. We chose this, and kept the witnesses.

**Slow liars.** A deadline for each exchange stops a silent relay, but not one that answers just in time for ever. Once enough
relays have finished, the rest get as long again as that took, and at least a second.

**A hole found before the release: witnesses give names.** An operator who rebuilds a server tends to keep its name. When the second
`c01-a` was removed, what the witnesses had heard from the first made it "safe to destroy" at once, and the folder noted that for good.
Giving keys would have changed the status frame, and refusing a used name would have put an obstacle in front of a burn. A witness
now has to give the name once for each removed relay that bears it. If the first never handed over, the second has only its own word.

## Mail under a disowned enroller's cards

No peer takes such mail until its cards are adopted, so a relay that holds some cannot hand it on. It is settled all the same, and
destroying it before `adopt` can lose that mail if the sender is gone too. These were weighed on paper.

| Option | Why not, or why |
| --- | --- |
| Not settled while it holds any | A relay cannot tell a true device from the thief's. One letter to an absent device in each cell would keep all from being safe to burn, for good. |
| Relays take it from each other unproven | A liar could then fill the allowance for hand-offs with mail of its own making. Not tried. |
| **Adopt right after disowning** | Kept. Those devices can neither send nor receive until then, so the window is short. It is a stated limit, and no cure. |

## Details that `docs/protocol.md` gave until 5.0.0

On a new link or roster the ends go first, and a round of mail pauses whenever they are compared. Another cell gets its first cards beside the mail, and a cellmate between rounds.

A round confirms only if nothing is left lacking and every reply named the round's version. A relay that starts on a disk that takes no writes replies to its cellmates without a sync, under version 2⁶⁴−1. A confirmation lasts as long as its link.
A hand-off ends when two owners have confirmed, at least one from a store that is not lost, and both have answered once more since.
Until then the former owner goes on offering, and if it is removed it is not settled. While it waits for a confirmation, its `Finished` tells its cellmates
that they lack mail, so no fault of its cell counts as mended. A removed relay calls itself settled once two of its heirs have stored that it is.

Answers follow, the newest day first. An owner compares a hash of each page of them, and asks for those that differ. It stores a page unchecked if both its cellmates
give the same hash, and otherwise checks each signature. A relay is settled once two owners have its answers. It waits 2 s for the third, and `status` shows who is still copying.
A cell that is removed whole is safe to destroy only when two owners have its answers.

A relay shows its stamp on each link that it dials, and with its status, and renews it at each revocation and within a second of storing mail. The first mail after a quiet second is stamped in its own commit.
After a start it is settled only once two relays of another cell, one that it knew before, have answered a request sent behind its stamp.
`Finished` says whether the sender's store is lost, and after which removals it knows that their cell settled. A relay
believes the second from any two relays of one cell. A removed relay that has settled also signs `"driftwood/3 hand-over" ‖ 0 ‖` the network's fingerprint `‖` the version that removed it.
Relays pass that on in `SignedHandOvers`, so it outlives all who heard it.
