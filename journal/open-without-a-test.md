# Open faults that have no expected-to-fail test

## Not yet tried

| Id | What goes wrong |
| --- | --- |
| K35 | On a copy-on-write file system, a device on a full disk may be unable to delete. |
| K37 | A test that killed a device during a repair on a full disk once timed out. |
| K38, K39 | Deleted messages can come back after two faults of the disk. One run under all faults reported the like, perhaps wrongly. |
| K71, K72 | A device can warn of damage that it does not have, and cannot always name what damage has cost. |
| K75 | A roster that is dated far ahead keeps keys on a device until then. |
| D10 | A repair in place has no bound on its memory. |

## With a file of their own

- [The upgrade of a 2.0.0 folder needs more room than stated](bugs/upgrade-needs-more-than-the-stated-room.md).

Many other files in `bugs/` end with what their fix leaves.

## Seeds that fail

Each replays at its commit. At b4cf4746, 1,500 fresh seeds each of `Random`, `Harsh`, `Fickle` and `Moving` gave one failure, which 2fb2cc64 fixed.
Four older failures are [traced and fixed](bugs/four-seeds-of-moves.md).
