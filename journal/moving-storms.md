# Storms during slow moves

**Problem.** The storms missed every loss that independent tests found in moves. Their moves took milliseconds, and they burned a relay or lost a disk only in a cell that
was safe to burn, which no cell is while its mail moves.

`Moving` leaves a backlog and a file on two relays, and gives their new owners 4 to 16 kB a second. It burns relays at any time, since a burn destroys nothing. It takes
a disk whenever the system has called the last loss made good, so a false verdict is punished.

| Version of the storm | Seeds that fail at 17cefac5 |
| --- | --- |
| The usual checks, and that an end binds later relays | 2 of 200 |
| Also: saved mail is on two disks whenever no loss is open | 11 of 300 |
| Also: a fault every few seconds of the move, and a sender that is always gone | 23 of 300 |

Waiting for mail to be lost was the wrong guess: that takes two false verdicts in a row, on just the two holders. Counting copies catches the first.

Fresh seeds found [one fault](bugs/a-hand-over-died-with-its-relay.md). In 4 of the next 2,000, no mail was lost, but a lost store was never called made good. In two, other cells knew what its relay lacked, and now pass that on. In the other two, the relays that had heard of an earlier
hand-over had been burned or had lost their disks, which [needs a write-off](bugs/forgotten-verdicts.md). The storm's operator now gives one, in just that case.
