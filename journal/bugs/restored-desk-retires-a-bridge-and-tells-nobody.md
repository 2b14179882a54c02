# A restored desk retires a bridge, and tells nobody

Open. Release 3.0.0 does the same.

**Who found it.** An independent test of the runbooks for bridges.

**How it shows.** A bridge is dealt from the reserve after the backup. At the restored desk, `retire --wait` of it exits with 0, and the phones keep it. `revoke` leaves it out of the bridges that a seized phone knew, and `deal` calls the old deals delivered.

**Cause.** The same as for [the seized bridge](restored-desk-deals-a-seized-bridge.md): nothing tells the desk that its `bridges.ledger` is behind. The runbooks ask for no backup after `retire`.

**Script.** `cases/bug-ops-restored-desk-retires-a-bridge-and-tells-nobody`.
