# Short wakes lost a long text its place (K8)

**Who found it.** One simulated run suggested it, and a directed test confirmed it.

**How it showed.** A phone woke for 8 s at a time on 30 kbit/s. A restored sender's short text overtook her saved one of 400 kB.

**Cause.** A download first stored its progress after 5 s, so most of what a wake had fetched was lost.

**Fix.** The first saves come after half a second, and then ever less often. A body is also fetched while its letter waits for a second owner's greeting.

**Cost.** About a dozen more small writes in the first 20 s of a download.

**A second cause.** With wakes of 6 s the text was still overtaken. The guess was that it fell behind the pace of 1 kbit/s, and that was wrong. No wake was long enough for two owners' lists, so no chunk counted as sure
progress. Each wake then left a second on the stopwatch, which ran out after 55 wakes. Chunks of a body that others wait for now start it again, unless two owners lack that body.

**Test.** `TestALongTextKeepsItsPlaceOverShortWakesOnAThinLink`, with wakes of 6, 8 and 10 s.
