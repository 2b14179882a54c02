# A restored desk deals a seized bridge again

Open. Release 3.0.0 does the same.

**Who found it.** An independent test of the runbooks for bridges.

**How it shows.** The desk is backed up after `deal`, as the runbook says. A seized bridge is retired and shut, and the desk is later restored. Retiring another bridge exits with 0 and no warning, and gives the seized one back to a phone that has `--only`. That phone calls it at once.

**Cause.** Only the ledger has a retirement. The gate knows that the bridge is shut, but `dealer.deal` in `cmd/driftwood-ops/dealer.go` does not ask, and its serial follows the clock and so wins.

**Script.** `cases/bug-ops-restored-desk-deals-a-seized-bridge`.
