# After a lost ledger, a moved bridge is dealt with a wrong path

Release 3.0.0 has this fault.

**Who found it.** An independent test of the runbooks for bridges.

**How it shows.** A bridge is moved to another gate, and the ledger is later lost. The manual says that `add` gives it the same secret path again. It gets another, and `deal` exits with 0 and replaces a path that works with one that answers 404.

**Cause.** `Ledger.Add` in `operator/bridges/pool.go` keeps the path from the first gate at a move, and derives that of a new row from the present gate. Neither `add` nor `deal` calls the site.

**Script.** `cases/bug-ops-lost-ledger-deals-a-moved-bridges-wrong-path`.

**Fix.** A gate keeps the path of each bridge that was moved to it, and `add` takes that. Moves under 3.0.0 are noted at the next deal.

**Cost.** A seized gate gives away that path, as it does those of its other bridges.

**Test.** `cmd/driftwood-ops/testdata/bridges-restored.txtar`.
