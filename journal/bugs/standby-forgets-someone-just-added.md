# A standby forgets someone who was just added

Release 3.0.0 counts her as unknown.

**Who found it.** An independent test of the evacuation runbook.

**How it shows.** `remind --to-file --wait delivered` adds a third person, and exits with 0. The machine is lost within a second, or had no `run` going. The standby shows two people safe and nobody unknown, and `close` exits with 0.
That lasts until her own phone connects, even if she had called for help.

**Cause.** `count` in `app/rollcall/census.go` tells the witnesses a second later. `Lagging` does not wait for that duty, so the command ends before any of them has the new census.

**Fix.** The wait lasts until the witnesses' notes are saved.

**Cost.** A `remind` that adds people takes a second longer.

**Test.** `TestAReminderIsDoneOnlyOnceAStandbyWouldMissThoseWhomItAdded`.

**Script.** `cases/bug-ops-standby-forgets-someone-just-added`.
