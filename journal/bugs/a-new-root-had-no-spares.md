# The runbook left a new signer without spares

Covers U10.

**Who found it.** A fortnight of ordinary use.

**How it showed.** "Lost root" said to add the spares again with `driftwood-root spare`. Servers from an inventory have no `.relay` files, so the new signer could not burn.

**Cause.** That sentence was written for spares that are made by hand, and was in no block that a test runs.

**Fix.** A fourth step plans, signs and publishes, which notes the inventory's spares.

**Cost.** One more roster.

**Test.** `TestRunbooks` now requires a spare at the new signer.
