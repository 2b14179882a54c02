# A phone that does not know of its `--only` calls the relays (K59)

This is open. **Who found it.** A reading of the manual's limits.

| Case | Why it is open |
| --- | --- |
| Its folder is put back to before the deal, without `restore`. | No fix is possible. Every byte that it has is that of a device which was right to call directly, and it can learn nothing without a call. |
| A backup from before its first deal is restored into an empty folder. | It could wait for its user's word. But nothing tells it that its network has bridges, so every restore in every network would wait. A line in the roster could say so, and was not tried. |
| She joins with an invitation, and leaves `--bridge` out. | The invitation could say that it needs a link. Its checksum leaves no room for a field that 5.0.0 would pass over, so those programs could not use it at all. That was not tried. |

**Test.** `TestKnownABackupFromBeforeTheFirstDealCallsNoRelay`, which is expected to fail.
