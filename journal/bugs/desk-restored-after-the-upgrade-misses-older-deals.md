# A desk that is restored after the upgrade misses older deals

**Who found it.** An independent test of the upgrade from 3.0.0.

**The promise.** "A restored desk finds out from the gates what it has missed", and its `retire` then exits with 1 (`bridges.md`).

**How it shows.** Someone gets a deal under 3.0.0, after the desk's backup. All steps of the upgrade are followed, and then that backup is restored. `retire --wait` exits with 0, and her phone keeps the retired bridge.

**Cause.** `Ledger.Deal` makes an edition only if a deal has changed. Step 2 changes none, so the gates get no mark of a ledger of 3.0.0 until its next new deal.

**Fix.** A ledger that has no edition makes one at its first `deal`, with its highest serial. The cost is that any backup from before that deal counts as behind, and needs `import` or `deal --everyone`.

**Test.** `TestALedgerOfRelease3LeavesAnEditionThoughNoDealChanges`.

**Script.** `cases/bug-ops-desk-restored-after-the-upgrade-misses-older-deals`.
