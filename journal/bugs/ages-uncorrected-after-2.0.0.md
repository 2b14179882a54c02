# The list of ages stayed wrong on the disk after a turn on 2.0.0

Covers wrong-lost-log-unreported-after-2.0.0 and wrong-kill-after-a-turn-on-2.0.0-is-called-damage.

**Who found it.** An independent test of random turns on both releases.

**How it showed.** 2.1.0 took a store back from 2.0.0 and was killed. The next start called the sound store damaged, and a command could exit with 1. In a test of the
store alone, that salvage cost 38 of 365 rows. If the log was lost instead, three queued texts went with no report.

**Cause.** The list was corrected in memory, and saved only when the log was next emptied. After a kill, the next start judged the new log by the old list, and
took the earlier turn on 2.0.0 as the reason for a missing log.

**Fix.** A correction is saved before the next commit. And a turn on 2.0.0 excuses no missing log while the page that the log's last commit replaced is untouched.

A corrected list has fewer ages, so a second turn on 2.0.0 more often rewrote just one page that has one: 1 of 465 random sequences had a false warning.
One such page is now believed if the witness shows that 2.0.0 has emptied a log.

**Cost.** Two syncs, once after such a turn. If they fail, the commit goes on and the next one tries again.

**Left.** A turn that rewrites exactly one page with an age, and finds no log to empty, still brings a false warning. No correction is made then, since a lost first write after an upgrade leaves the same files.
`TestKnownOnePageThatTheLastReleaseRewroteIsNoDamage` shows it.

**Tests.** `corrected_test.go` in `sqlitekv`.
