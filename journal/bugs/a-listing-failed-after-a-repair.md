# A listing failed after a repair that had succeeded

**Who found it.** An independent test of a device's folder, as a lead.

**How it showed.** On many damaged stores `outbox` printed nothing, said "start again", and exited with 1. A second call worked.

**Cause.** A repair that changes rows stops the device, since that has some of them in memory.

**Fix.** A command opens the device again, up to three times. One that sends does so only if the repair came before it had begun, since the repaired store may have forgotten its first try.

If the store's own upkeep made the repair, the next reader heard only "the store is closed" (mail-live-copy-has-silent-holes, 1 copy of 24). It now hears the cause.

Another lead was that a `secrets.db` which cannot be read stops a device that has lost `mail.db`. That is right, since it may have the last keys to saved mail. The error now says how to go on.

**Tests.** `TestAStoreThatItsUpkeepHasRepairedTellsItsNextReader`, `TestAListingGoesOnAfterARepairHasStoppedTheDevice`.
