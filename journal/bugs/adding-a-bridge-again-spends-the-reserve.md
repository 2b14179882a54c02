# Adding a bridge again spends the reserve

**Who found it.** An independent test of the upgrade from 3.0.0.

**The promise.** A reserve bridge is dealt "only in place of a bridge that is retired", and `add` can be run again "to print the configuration again" (`bridges add --help`).

**How it shows.** Step 3 of the upgrade says to run `add` again for each bridge, and so does the runbook for a failed gate. Each reserve bridge silently becomes `new`, and the next deal gives it out for good. No unknown bridge is then left for a block.

**Cause.** `Ledger.Add` in `internal/operator/bridges/pool.go` sets `New` whenever `--reserve` is not given.

**Fix.** A listed bridge keeps its use, unless it was retired. The cost is that `add` no longer takes one out of the reserve: add another site instead.

**Test.** `TestABridgeThatIsAddedAgainStaysInTheReserve`.

**Script.** `cases/bug-ops-adding-a-bridge-again-spends-the-reserve`.
