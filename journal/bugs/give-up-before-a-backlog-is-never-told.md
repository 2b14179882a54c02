# A text that is given up before a backlog is awaited for ever

**Who found it.** An independent test of the manual.

**Promise.** `devices.md`, on `cancel --give-up`: "Its recipient stops waiting for it, unless a relay has all of it."

**How it shows.** 1,100 texts wait behind a long one, which their sender then gives up. They all arrive, but the three relays go on counting the long one as queued, as [before that was fixed](text-given-up-is-awaited-for-ever.md). With 1,000 texts they stop.

**Cause.** `reportGivenUp` goes through `report` (`outbox/reports.go`), which drops its message if 1,024 wait for that name. That bound is meant for reports that a peer can provoke.

**Script.** `cases/bug-client-give-up-before-a-backlog-is-never-told`.

**Fix.** The bound applies only to the reports that a peer can provoke. A notice takes the place of the text that is given up, so it needs none.

**Test.** `TestGivingUpIsToldHoweverMuchMailWaitsBehind`.

**Cost.** None.
