# A stale owner made a replacement use positions again

Covers mail-one-stale-relay-makes-a-replacement-reuse-positions.

**Who found it.** An independent record of clients' requests under load and faults.

**How it showed.** A replacement phone gave position 101 to new mail, after the old phone had reached 121. A script that went on from 121 was refused, or missed that mail.

**Cause.** The replacement believed the first stamp that it was shown. Any stamp ended its wait for a second owner, and kept it from leaping. But an owner that was
cut off has only an old one. And names from 1.0.0 have serials so high that all their phones leapt to the same position.

**Fix.** A replacement always leaps before its first message, into a range of a billion positions that follows from its card's serial. Other leaps are a tenth of that, so they stay
within the range. Stamps can only raise the start. The wait for a second owner is gone.
A review found the same mistake after `restore` (D5). That now always leaps too, by a million positions above any stamp that it is shown.

**Cost.** A replacement's positions have 10 digits or more, and 13 for a name from 1.0.0.

**Dropped.** Waiting for two owners, and leaping only on one owner's word. Two owners are stale as soon as the third is cut off from them together with the old phone.

**Left.** Only stamps bound a predecessor that has left its range, by nine long leaps or a thief's stamp, and one whose card 1.0.0 signed when it signed the replacement's too.

**Tests.** `replaced_positions_test.go` in `endpoint`, `history/unshown_test.go`, and `checkPositionByName` in the simulation.
