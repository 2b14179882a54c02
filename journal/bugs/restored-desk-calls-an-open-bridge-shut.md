# A restored desk calls an open bridge shut

Open.

**Who found it.** An independent test of the gates' notes.

**How it shows.** After the backup a gate fails, a bridge is moved to a new one, and the old gate returns. At the restored desk, `retire` and `shut` exit with 0 and warn of nothing. A phone that knew the bridge still connects through it.

**Cause.** `Witnesses.Add` leaves no new mark with the gates, so the desk does not learn that it is behind. `shut` tells only the gates that its ledger has for that bridge.

**Script.** `cases/bug-ops-restored-desk-calls-an-open-bridge-shut`.
