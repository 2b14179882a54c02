# Short wakes lost a long text its place (K8)

**Who found it.** One simulated run suggested it, and a directed test confirmed it.

**How it showed.** A phone woke for 8 s at a time on 30 kbit/s. A restored sender's short text overtook her saved one of 400 kB.

**Cause.** A download first stored its progress after 5 s, so most of what a wake had fetched was lost.

**Fix.** The first saves come after half a second, and then ever less often. A body is also fetched while its letter waits for a second owner's greeting.

**Cost.** About a dozen more small writes in the first 20 s of a download.

**Open.** With wakes of 6 s the text is still overtaken. It seems to fall behind the pace of 1 kbit/s that bounds [a liar's trickle](a-liar-trickles-an-unsaved-body.md), but that was not traced.

**Tests.** `TestALongTextKeepsItsPlaceOverShortWakesOnAThinLink`, and `TestKnownALongTextKeepsItsPlaceOverTheShortestWakes`.

Wakes of 8 s still lose the order with about 3 seeds of 10: `TestKnownALongTextKeepsItsPlaceOverWakesOfEightSeconds`.
