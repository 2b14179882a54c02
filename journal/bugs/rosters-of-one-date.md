# Rosters of one date

**Found by** the storm `Keepers`, in three seeds at 832e7d78. Each signed two rosters within one second, and let the first take full effect before the second.
An offline signer cannot be that quick. But it gives several changes one date when it mends a wrong clock.

**Cause.** A roster gives the version at which a relay left, but only the date at which a cell was added.

| Seed | What happened | Now |
| --- | --- | --- |
| 41001160 | A new cell took relays that had left by an earlier roster of that date for witnesses, and would have delivered without a revocation. | Only the last roster of that date counts. The seed passes at its commit with that change. |
| 41002046, 41000155 | New cells took the cells before them for their own age, and waited for relays that were destroyed. | Unchanged. They deliver, `status` says that they cannot tell who is enrolled, and it names `republish --last-desk`. |

**Test.** "A later roster has the same date", in `TestOneCellmateCannotFillAStoreWhosePredecessorIsNoLongerListed`.

**Left.** If the roster that added the cell removed nobody, relays that left before it on the same date still count. A full fix needs the version in the roster.

## A slow spread, in the same sweep

In seed 41002509, two relays were paused while a rival card spread, and their cellmate hid it. Only the gossip between random pairs could then bring it, and had not after a minute.
A revocation does not depend on that, since the desk gives it to every relay. Nothing was changed.
