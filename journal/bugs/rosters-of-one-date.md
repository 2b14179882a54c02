# Rosters of one date

**Found by** the storm `Keepers`, in three seeds at 832e7d78. Each signed two rosters within one second, and let the first take full effect before the second.
An offline signer cannot be that quick. But it gives several changes one date when it mends a wrong clock.

**Cause.** A roster gives the version at which a relay left, but only the date at which a cell was added.

| Seed | What happened | Now |
| --- | --- | --- |
| 41001160 | A new cell took relays that had left by an earlier roster of that date for witnesses, and would have delivered without a revocation. | Only the last roster of that date counts. The seed passes at its commit with that change. |
| 41002046, 41000155 | New cells took the cells before them for their own age, and waited for relays that were destroyed. | The signer no longer gives such rosters one date. |

**Test.** "A later roster has the same date", in `TestOneCellmateCannotFillAStoreWhosePredecessorIsNoLongerListed`.

**Failed attempt.** The signer was made to date all that it carries over a second before the new roster. That moved the dates of earlier removals, which operators are shown.
Three of the signer's tests failed, and one burn's difference grew to 13 kB. Nor would it mend rosters that are already signed. A relay cannot tell from the roster which cells of one date came first.

**Fix.** The new roster's date moves, and no earlier one. A roster that adds cells is dated a second after the latest change that it carries (`DateForNewCells`), and the next is never dated before it. That needs no new line, so relays of 4.0.0 gain too.

**Two tests changed.** Both signed such rosters by hand, and were expected to fail. The storm `Keepers` and `TestCellsThatAreAddedTwiceByOneClockReadingGetTheirCards` now date them with the signer's own function, and seeds 40 and 96200060 pass.
The storm still gives one date to rosters that add no cell. `TestNewCellsAreDatedAfterEveryEarlierChange` holds the signer to the rule.

**Left.** A signer of 4.0.0 can still make such rosters, and a mended clock still gives one date to all earlier changes that it redates. New cells then deliver, and `status` names `republish --last-desk`.
