# A restored desk's pass lacks bridges, and nobody is told

**Who found it.** An independent test of the gates' notes.

**How it shows.** Someone has her first deal after the desk's backup. The restored desk replaces her phone, exits with 0 and warns of nothing, even once it knows that its ledger is behind. The new phone has no bridges.

**Cause.** `passDealer.deal` in `cmd/driftwood-ops/bridgespass.go` passes over a name that the ledger lacks, without asking the gates or reading `Gap`.

**Script.** `cases/bug-ops-restored-desks-pass-lacks-bridges-unsaid`.

**Fix.** `enrol` and `redeem` ask the gates at their first pass. Until the desk has dealt to everyone again, they name each new phone that has no deal in the ledger. They cannot know whether it should have one.

**Cost.** One request to each gate for a run.

**Test.** `cmd/driftwood-ops/testdata/bridges-restored.txtar`.
