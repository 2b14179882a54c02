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
