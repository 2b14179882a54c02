# Rosters of one date

**Found by** the storm `Keepers`, in three seeds at 832e7d78. Each signed two rosters within one second, and let the first take full effect before the second.
An offline signer cannot be that quick. But it gives several changes one date when it mends a wrong clock.

**Cause.** A roster gives the version at which a relay left, but only the date at which a cell was added.

| Seed | What happened | Now |
| --- | --- | --- |
| 41001160 | A new cell took relays that had left by an earlier roster of that date for witnesses, and would have delivered without a revocation. | Only the last roster of that date counts. The seed passes at its commit with that change. |
| 41002046, 41000155 | New cells took the cells before them for their own age, and waited for relays that were destroyed. | Open. They deliver, `status` says that they cannot tell who is enrolled, and it names `republish --last-desk`. |

**Test.** "A later roster has the same date", in `TestOneCellmateCannotFillAStoreWhosePredecessorIsNoLongerListed`.

**Failed attempt.** The signer was made to date all that it carries over a second before the new roster. That moved the dates of earlier removals, which operators are shown.
Three of the signer's tests failed, and one burn's difference grew to 13 kB. Nor would it mend rosters that are already signed. A relay cannot tell from the roster which cells of one date came first.

**Left.** `TestKnownCellsThatComeByTheSecondRosterOfADateGetTheirCards` shows the wait, and passes if the dates differ. About one seed of `Keepers` in a thousand meets it, such as 51010123 at 34373b38. If the roster that added the cell removed nobody, relays that left before it on the same date still count. A full fix needs the version in the roster.

A later change moved the bug onto seed 40, which is one of the 60 in the suite: it signs rosters at 2.0 and 2.94 s. That seed now runs as `TestKnownKeepersWithTwoRostersOfOneDate`, and is expected to fail.
We could have had the storm's signer wait a second instead. That would have hidden the bug, and ended the search that found 41001160.
