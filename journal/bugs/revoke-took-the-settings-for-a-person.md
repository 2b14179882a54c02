# `revoke driftwood--settings` succeeded, and left an order that failed `status --check`

A lead from an independent test of the desk's fixes.

**Cause.** That name has records, so it passed for one that had been enrolled. Its outcome is hidden, so nothing closed the order.

**Fix.** It is refused like any unknown name. That costs nothing.

**Test.** `TestTheSettingsNameIsNobodyToRevoke`.
