# The upgrade from 3.0.0 takes `delivered` back

Fixed before it was released. `cases/bug-ops-upgrade-takes-delivered-back` shows it.

**Who found it.** An independent test of the upgrade.

**How it shows.** A folder of 3.0.0 has lost its log within the last week, and gone on. After the upgrade, delivered
photos and long texts show as `abandoned`, even those that were sent after the damage. Connecting does not mend that.

**Cause.** `convertFates` in `endpoint/legacy` takes the stored report of old damage for a new salvage.
`provedDeliveries` in `endpoint/outbox` then accepts no ack for a message with a blob.

**Fix.** A damaged store's message is doubted only on a sign against it: the report names both of its rows of progress, or it is newer
than its recipient's last ack. The store is salvaged again only if there is such a message.

**Test.** `TestTheUpgradeOfADamagedStoreLeavesDeliveredFilesSo`.
