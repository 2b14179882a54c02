# A phone that does not know of its `--only` calls the relays (K59)

The invitation is fixed, and the rest is open. **Who found it.** A reading of the manual's limits.

| Case | How it stands |
| --- | --- |
| Its folder is put back to before the deal, without `restore`. | No fix is possible. Every byte that it has is that of a device which was right to call directly, and it can learn nothing without a call. |
| A backup from before its first deal is restored into an empty folder. | The backup is, byte for byte, that of a device which was never confined, so either all such restores wait for their users or none does. A roster line or a flag from the relays could limit that to networks with bridges. Neither was built: a backup that is older than her first deal is mostly older than those too. `restore` makes no call, and tells her to add her link first. |
| She joins with an invitation, and leaves `--bridge` out. | Fixed. An invitation for a confined name has a format of its own, which 5.0.0 refuses. It calls nothing without its link, or her word with `join --direct`. One that was written before the `--only` cannot know, so `bridges link` and `deal` say to write it again. |

**Tests.** `TestTheModeOnlyOutlastsAStoreAndAPhone`, and `TestKnownABackupFromBeforeTheFirstDealCallsNoRelay`, which is expected to fail.
