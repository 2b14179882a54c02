# A restored desk deals a seized bridge again

Release 3.0.0 has this fault.

**Who found it.** An independent test of the runbooks for bridges.

**How it shows.** The desk is backed up after `deal`, as the runbook says. A seized bridge is retired and shut, and the desk is later restored. Retiring another bridge exits with 0 and no warning, and gives the seized one back to a phone that has `--only`. That phone calls it at once.

**Cause.** Only the ledger has a retirement. The gate knows that the bridge is shut, but `dealer.deal` in `cmd/driftwood-ops/dealer.go` does not ask, and its serial follows the clock and so wins.

**Script.** `cases/bug-ops-restored-desk-deals-a-seized-bridge`.

**Fix.** Every gate keeps a note of every retirement, by an id that only the bridge's own gate can link to a site. All gates are told, since a seized one
never hears of its own bridges' end. A desk asks them before it deals, also for a pass, and tells them before a deal is sealed (`bridges/witnesses.go`).
What a gate has shut counts too, which covers retirements under 3.0.0.

**Not chosen.** An encrypted copy of the ledger at the gates would lose nothing, but it has megabytes, changes with each pass, and would show a thief of an old backup all later bridges.

**Cost.** Two requests to each gate for a deal, and 10 s if one is silent. Nothing is dealt while over half of the gates are down or run 3.0.0, so gates are upgraded before the desk.

**Two halves need not meet.** In 4.0.0 a retirement needed only half of the gates, as a deal does, so with an even number a restored desk could hear just the other half. A majority for both was rejected, since one dead gate of two would stop every deal.
Now only a retirement needs more than half. Its deals still leave with half, since those who have a seized bridge must not wait, and the command then fails until it is run again with more gates up.
A backup may count gates that have since gone out of use, so the majority is of all gates that the ledger has ever had, as far as those in use can make it up.
They cannot if as many gates have gone as are left, and those still answer. `shut` tells such a gate, and a restored desk learns from that too.

**Test.** `cmd/driftwood-ops/testdata/bridges-restored.txtar`. `behind_test.go` has the serials, and a lying gate. `noted_test.go` has the two halves.
