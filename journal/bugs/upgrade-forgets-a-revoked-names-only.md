# The upgrade forgets the `--only` of a revoked name

**Who found it.** An independent test of the upgrade from 3.0.0.

**The promise.** `--only` stays "also for their next phones, and whichever desk or backup you use" (`bridges.md`).

**How it shows.** A watched person's phone is seized, and revoked under 3.0.0. Step 2 of the upgrade says "Revoked, and so left out", and exits with 0. A second desk then writes her next pass with no bridges and no warning, and that phone calls the relays.

**Cause.** `keepRevokedToBridges` in `cmd/driftwood-ops/dealer.go` notes a revoked name only if the command has `--only`, and not if the ledger has. By reading, a name whose invitation has expired is passed over too.

**Fix.** A deal gives the relays the ledger's `--only` for each of its names that has no phone, as it does for the others.

**Test.** `TestADealSharesTheModeOfANameThatIsRevoked`.

**Script.** `cases/bug-ops-upgrade-forgets-a-revoked-names-only`.
