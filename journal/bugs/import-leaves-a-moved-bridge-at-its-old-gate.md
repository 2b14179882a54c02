# `bridges import` leaves a moved bridge at its old gate

**Who found it.** An independent test of the desk.

**The promise.** A restored desk that imports the newest ledger is current again. After a gate is seized, the operator retires "every bridge that `bridges` lists at that gate" (`bridges.md`).

**How it showed.** A gate fails, and its bridges are moved to a new one. The desk is then restored from an earlier backup, and imports the newest ledger. Its gap closes, but each bridge that was dealt is still listed at the dead gate.
So it is missed if the new gate is seized, and the dead gate counts among those that must answer. The other way round, importing an older ledger moves a reserve bridge back to its old gate.

**Cause.** `Ledger.Merge` in `internal/operator/bridges/ledger.go` chooses between two records of a bridge by their use alone. The other's gate becomes a former one, even if it is the later.

**Fix.** A ledger counts each bridge's moves, and an import takes the gate of the record with more. The list of former gates could not tell, since a bridge may move back. That record must also know the other's gate: at first an old backup could outvote a rebuilt ledger (`TestAnOldBackupMovesNoBridgeOfARebuiltLedger`).

**Cost.** One more field in the ledger. Moves under 3.0.0 were not counted. If two desks have each moved a bridge as often, the choice is still by use, and `bridges add` corrects it.

**Test.** `TestAnImportLeavesEachBridgeAtTheGateOfItsLastMove`.

**Script.** `cases/bug-ops-import-leaves-a-moved-bridge-at-its-old-gate`, and with `OLDER=1` the other way round.
