# "Safe to destroy" was forgotten

Covers `wrong-safe-to-destroy-is-forgotten` and the verdicts of K43.

**Who found it.** An independent test of the operator's tools. K43 was known.

**How it showed.** After two relays were moved, a second operator was told that a retired cell's mail might be lost. A removed relay that shared its name with one that never handed over was awaited for good.

**Cause.** Only relays that had heard a hand-over knew of it, and they reported it by name.

**Fix.** Relays report hand-overs by key, and believe two seated relays of one cell, as an operator does. Removed relays have no say, since two may be captured.

A later test of the operator's tools (`wrong-verdict-is-lost-when-its-witness-cell-retires`) found that only cellmates were told, so a cell that was added later never
knew. A settled relay now tells the next cell too.

**Cost.** 36 bytes for each hand-over in a status, and at the end of a round.

**What is left.** If two of the only cell's witnesses go at once, another operator waits, and can write the relay off. A write-off is one operator's decision, and stays in her folder.
K43's other half: after a restart, an ack refunded letters at their average size. Their sizes are now read back, once for a segment that is
acknowledged in part (`TestARestartMakesNoRefundInexact`).

**Tests.** `TestSafeToDestroyOutlivesItsWitnesses`, `TestSafeToDestroyReachesACellThatIsAddedLater`, `TestANamesakeThatNeverHandedOverHoldsUpNoOther`.
