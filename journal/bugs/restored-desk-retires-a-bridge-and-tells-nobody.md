# A restored desk retires a bridge, and tells nobody

Release 3.0.0 has this fault.

**Who found it.** An independent test of the runbooks for bridges.

**How it shows.** A bridge is dealt from the reserve after the backup. At the restored desk, `retire --wait` of it exits with 0, and the phones keep it. `revoke` leaves it out of the bridges that a seized phone knew, and `deal` calls the old deals delivered.

**Cause.** The same as for [the seized bridge](restored-desk-deals-a-seized-bridge.md): nothing tells the desk that its `bridges.ledger` is behind. The runbooks ask for no backup after `retire`.

**Script.** `cases/bug-ops-restored-desk-retires-a-bridge-and-tells-nobody`.

**Fix.** Each round of deals leaves a random mark with the gates. A desk that is shown one which it lacks doubts all its deals, and outbids the missed serials.
Its `retire` fails until it has imported the newer ledger, or has dealt with `--everyone`. That is a flag because only the operator knows whether a list is the whole staff.
`revoke`, `evidence` and `bridges BRIDGE` say for good that their lists may be short.

**Cost.** One new deal for every phone after such a restore. A seized gate can cause the doubt, but no deal to everyone.

**Test.** `cmd/driftwood-ops/testdata/bridges-restored.txtar`.
