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
