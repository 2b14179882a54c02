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
A retirement can still be missed if every gate that noted it is silent, and the desk then warns of those gates. With an even number of gates, two halves need not meet.
That is open, and `TestKnownARestoredDeskHearsOfARetirementThoughTheOtherHalfOfTheGatesAnswers` shows it. A majority was considered, and not built: one of two gates being down would then stop every deal.

**Test.** `cmd/driftwood-ops/testdata/bridges-restored.txtar`. `behind_test.go` has the serials, and a lying gate.
