# After a lost ledger, a moved bridge is dealt with a wrong path

Open. Release 3.0.0 does the same.

**Who found it.** An independent test of the runbooks for bridges.

**How it shows.** A bridge is moved to another gate, and the ledger is later lost. The manual says that `add` gives it the same secret path again. It gets another, and `deal` exits with 0 and replaces a path that works with one that answers 404.

**Cause.** `Ledger.Add` in `operator/bridges/pool.go` keeps the path from the first gate at a move, and derives that of a new row from the present gate. Neither `add` nor `deal` calls the site.

**Script.** `cases/bug-ops-lost-ledger-deals-a-moved-bridges-wrong-path`.
