# Open faults that have no expected-to-fail test

## Not yet tried

| Id | What goes wrong |
| --- | --- |

## With a file of their own


Many other files in `bugs/` end with what their fix leaves.

## Seeds that fail

Each replays at its commit. At b4cf4746, 1,500 fresh seeds each of `Random`, `Harsh`, `Fickle` and `Moving` gave one failure, which 2fb2cc64 fixed.
Four older failures are [traced and fixed](bugs/four-seeds-of-moves.md).
