# With two cells, a stale mirror let a burned cell's receipts count

Covers `roster-stale-mirror-vouches-for-a-burned-cell` and K16.

**Who found it.** It was a stated limit. An independent test of time and the freeze showed it on real packets.

**Cause.** While the other cell was silent, the home cell's word beside an HTTPS mirror's stood in for a freshness proof. But a mirror that has missed
the burn says just what a current one says, and a device cannot tell a dead cell from one that its seized cell hides.

**Fix.** The mirror no longer stands in. Its word only lets the home cell end an unknown time.

**Cost.** While one of two cells is wholly down, the other's mail is delivered but does not show as saved, and its devices say that they may be cut off. Three cells avoid that.

**Test.** `TestASeizedCellOfTwoShowsNothingSaved`. The test that asked for `saved` in that outage now asks for delivery.
