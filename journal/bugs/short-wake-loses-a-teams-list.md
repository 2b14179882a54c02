# A short wake loses a team's list

Found by an independent test of the clients and connectors, in 3.0.0.

**How it shows.** Someone is added to a team that four managers have changed. Her phone has round trips of 2 s, and closes when `SyncUntil` returns
true. The manager sees the list as delivered, and after four wakes she has no such team.

**Cause.** `TakeNews` in `endpoint/teams/spread.go` keeps the acknowledged list only in memory while its signers are looked up, one after another.
`SyncUntil` does not wait for that.

**Script.** `cases/bug-client-short-wake-loses-a-teams-list`.

**Fix.** The list is [stored with its ack](a-teams-change-was-acknowledged-and-forgotten.md), and `SyncUntil` waits for the look-ups, which makes such a wake a few round trips longer.

**Test.** `TestAListThatCannotBeCheckedWaitsForTheRelaysThroughARestart`.
