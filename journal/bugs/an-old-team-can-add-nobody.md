# A team with a long history can add nobody

K33. Open. `TestKnownATeamWithALongHistoryTakesANewMember` shows it.

**Who found it.** The design of merging, and then a script that reached the limit after 86 changes.

**How it shows.** After 4,000 changes or 2 MiB, `team add` is refused, and says to make a team with another name. Removals still work, and nothing is lost.

**Cause.** The history is never cut.

**Why it is open.** No cut was built. [The three simple ones](../team-merging.md) bring removed people back, or let a dismissed manager sign any list. Any cut also changes a list's version,
which phones of 3.0.0 work out from the whole history: they would send the old changes back without end. A higher limit would make lists that they cannot read.
