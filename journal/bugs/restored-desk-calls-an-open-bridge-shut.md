# A restored desk calls an open bridge shut

**Who found it.** An independent test of the gates' notes.

**How it shows.** After the backup a gate fails, a bridge is moved to a new one, and the old gate returns. At the restored desk, `retire` and `shut` exit with 0 and warn of nothing. A phone that knew the bridge still connects through it.

**Cause.** `Witnesses.Add` leaves no new mark with the gates, so the desk does not learn that it is behind. `shut` tells only the gates that its ledger has for that bridge.

**Script.** `cases/bug-ops-restored-desk-calls-an-open-bridge-shut`.

**Fix.** A move leaves a mark. A desk that has ever missed one shuts a bridge at every gate in use, and then calls the site. If that still leads to a gate, `shut` fails.

**Cost.** Such a desk needs all its gates for `shut`, and shows its address to a site that may be seized.

**Test.** `TestARestoredDeskShutsABridgeWhereItWasMovedTo`.
