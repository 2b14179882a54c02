# After two burns in a row, a verdict never came

Covers O1 and O2. The tests are in `internal/relay/burns_in_a_row_test.go`.

## O1: a dead relay stayed "NOT safe to destroy yet"

**Cause.** It was safe only if its cell had settled before the next removal. If a cellmate was burned first, that could never become true, although the
cellmate had handed over and the cell had settled since.

**Fix.** Any later settling counts, as long as no other relay of the same run of burns is still awaited. Today that only ends the wait for it:
a dead relay is [never safe to destroy](a-rollback-before-the-next-stamp.md).

**What that uncovered.** A relay called its lost store refilled once the relays of the *last* removal had handed over. With an earlier relay dead, mail that was on just those two
was only on the dead one's disk, and the new rule would have had that destroyed. All removals since the cell was last whole must now have handed over.

## O2: burning a dead spare raised "messages may be lost"

**Cause.** A roster does not say which seat a removed relay had. So a relay and the spare that replaced it looked like two of the cell's three.

| Option | Why not, or why |
| --- | --- |
| Put the seat in the roster | It changes the signed format for every device, for a verdict that no device reads. |
| The desk notes each relay's seat | Right only at a desk that saw both rosters. |
| Each relay reports since when it has sat | One liar could hide the loss of two seats. |
| **Each relay keeps its cell's lineup from when that was last whole** | Chosen. If two of those are still there, it counts every removal since as mended. Two witnesses must say so, as before, and no frame changes. |

A cell that has not been whole since its upgrade has no lineup, and needs the write-off. The console now names that command.
