# One bad file stopped a burn, and `evidence` cleared too many names

Covers `wrong-evidence-clears-names-after-two-rosters-in-one-visit`, and four leads.

**Who found it.** An independent test of the operator's tools.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `evidence` said "no" for a name whose mail was on the burned relay. | A cell counted once it was signed, though that roster was never live. | A cell that was younger than a roster's longest life makes its names `unknown`. |
| A damaged file in `spares/` stopped `burn` and `spare --forget`. | Any error ended the listing. | That spare is left out, with a warning. |
| An old file of the log that could not be read stopped `burn`. | The same. | It is passed over. The next roster lists its keys too. |
| `publish` would refuse a sound roster at a desk that had been idle for 128 removals. | A relay that had left the full list of former ones seemed to vanish. | With a full list the lineage decides. |
| `plan` built on an unpublished roster without a word. | It asked only for newer ones. | It warns. |

**Cost.** More names are `unknown` for a month after a cell is added. A name from a cell that was retired just before the burn is called exposed, though its mail may not have moved yet.

**Tests.** `TestAYoungCellClearsNoNameOfABurnedRelay`, `signer/damage_test.go`, `unpublished.txtar`.
