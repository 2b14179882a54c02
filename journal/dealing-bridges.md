# Dealing brings each deal to what it should be, and can always be run again

**Problem.** Deals change when a phone is replaced, a bridge is retired, a person changes teams or an enroller leaves. Any command can be cut off, and the log must never lack a bridge that a phone knows.

**One path.** The ledger holds each person's wish (team, mode) and all her deals. `Deal` works out what she should have, keeps every bridge that she can, and logs a new deal only if that differs.
`deal`, `link` and `retire` all call it. Sealing comes after the log. Its ephemeral key follows from the enroller's key, the recipient and the deal, so a deal always gives the same link, and the sending device drops a repeat.
That needs no queue at the desk.

| Choice | Other option | Why |
| --- | --- | --- |
| One encrypted file, written whole | Rows in `ledger.db` | That ledger is read without the key, by `status`. For 40,000 people and 300 bridges, drawing and writing take 0.7 to 1.0 s (`BenchmarkDealingToFortyThousand`, five runs). |
| The bridge with fewest holders, ties at random | A uniform draw | A replacement from the reserve then takes the retired one's load, and the old bridges become known to few more people. |
| `--only` stays until `--direct` | Each run sets the mode | The weekly run for newcomers would send a watched person back to the relays. |
| A bridge gets its use at the next deal | At `add` | Only then is the pool known, so the personal third can be spread over the gates. |

**Times.** With 40,000 enrolled phones that were off, 18 bridges and two cells, all on four cores of a busy machine, in one run: `deal` took 15 s, and 5.8 s when run again. Retiring a bridge that 6,700 had took 3.8 s, and `link` 0.6 s.

**A wrong guess.** We checked for a personal bridge at a third gate only when drawing a team's second bridge. With four bridges at three gates, the first draw could already rule it out.
The test of every pool from 3 to 20 bridges found that.

## A new phone's deal comes with its pass

At first a new phone had no bridges until somebody ran `deal`, and one whose owner had `--only` called the relays meanwhile. A warning leaves that to the operator.
Having `redeem` send a hidden message needs a running device, and comes after the first direct call. So the link is a line after the pass, which `join` takes before the device ever runs.
Its serial is the last one plus one, which spares each join a check of the desk's clock.

## Details that `docs/bridges.md` gave until 5.0.0

**Dealing.** Two of a person's bridges are shared by her team. The third is her personal one, drawn from a
third of all bridges that is set apart for that. So however many phones of one team are seized, other teams
keep their own pairs. Her team is the first that her row of the staff list names. If it names none, she is a
team of her own. A new phone gets another personal bridge.

The desk deals only to the key that two home relays show for that name, or to one of the desk's own open
invitations. It logs each deal before it encrypts it.

**The ledger,** `bridges.ledger` in the desk's folder, is encrypted under the enroller's key. Relays have no
copy, so deal from one desk only. They do keep a signed note of each name that is dealt with `--only`, for
every desk to read. A desk that has no bridges gives such a name no pass, and one whose ledger is damaged
replaces no phone. Use the desk that deals, or `bridges import`. `enrol --direct` ends the `--only` instead.
Where the notes and a ledger disagree, `--only` wins. So it comes back at the next deal from a ledger that still has it,
or if the enroller who ended it is disowned. Deal with `--direct` again then.

- After changing enrollers, run `bridges import --from OLD` at the new
  desk, and then `bridges deal`. If the old key was stolen with its folder, replace the bridges and the gates
  too.
- An import keeps each bridge's last move. If two desks have dealt to one name, its deal shows as `unknown` until the next `deal`.
- If the ledger is lost, `add` each bridge again with its present gate, which gives it the same secret path.
  Then go on as for a restored desk.

**A restored desk** finds out from the gates what it has missed. Each keeps a random mark of the latest deal, an id
for every retired bridge, and the paths of bridges that were moved to it. These notes name no person and no site.
Nothing is dealt, in a pass either, unless half of the gates in use answer. If more are dead, retire or move their bridges.
`retire` exits with 1 until more than half have noted it, counting gates that have gone out of use. If it leaves half of the gates with no bridge, it gives those a new mark, and does not tell them why.

A desk that is behind retires what was retired meanwhile, no longer calls any earlier deal delivered, and deals only if more than half of the gates answer. Its `retire`
exits with 1, since it may not reach everyone who has the bridge. To end that, do one of these:

- Run `bridges import` with a folder that has the newest ledger.
- Run `bridges deal --everyone` with the whole staff list, which gives each phone a new deal. Then repeat any
  `add` or `link --fresh` that came after the backup. Who knew which bridge meanwhile is lost, and `revoke` warns of that.
