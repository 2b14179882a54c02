# One relay said that no mail waits

**How it showed.** `CatchUp` and `SyncUntil` ended when the lead answered a check with no letter before it. If the lead lacked a saved letter, or withheld it,
`rollcall close` could exit with 0 and say nothing of a call for help. A lead whose window was full of letters that were taken but not yet acknowledged could also end the wait.
In the simulation, with one owner that delivers, 5 of 6 runs said "no more" with texts left.

**Fix.** Once the lead has no more, the device tells each standby to lead, sends it a check, and takes the rank back at the answer (`links/sounding.go`).
It needs two owners' answers. It waits for the third for a second and four retry timeouts, unless that is out of reach. Any letter that comes meanwhile starts the wait again, even a repeat.
New owners have no mail until a moved mailbox is handed to them, so `CatchUp` also needs two to reply to an empty `Ask` that no hand-over is under way (`inbox/handed.go`).

**Not chosen.**

- A new frame, "is my mailbox empty?". Relays of 4.0.0 could not answer it, and a letter that is stuck for good would make the answer "no" for ever.
- Waiting for the standbys' notices. Those are rationed, so their absence shows nothing.
- Asking all three at once. It saves a round trip, but a backlog would come down a thin link three times.
- Two answers and no wait for the third. A saved letter may be only at a liar and at the third. A first version passed over an owner that was still being dialled, and 1 of 48 runs failed.

**Cost.** A round trip, four `Prefer` frames and two checks. With only one owner in reach, `SyncUntil` returns false and `close` warns, each at its deadline.

**The same mistake elsewhere.**

| Command | Now |
| --- | --- |
| `calls close` printed "Closed" while her newer call waited at the relays. | It catches up after its word is saved, prints the call as it then stands, and fails if that is open. `calls take` prints it too. |
| `rollcall start --not-safe-in` left out someone who had called for help since. | It first catches up, for 10 s at most, or warns. |
| `rollcall show`, `rollcall list` and `calls` | Unchanged. They read the disk, and say so if the device is not connected. They do not warn in the first moments of a `run`. |

**Teams and `SyncUntil` had it too.** A member [read her mailbox to the end](../../internal/endpoint/teams/mailbox.go) on the lead's word, and asked nothing about a move. In scripts she then posted to someone whose removal was saved, and lay at one honest owner or at her former home.
`SyncUntil` returned true while a text was still being moved. All three now put one question, `Inbox.AskForEnd`. A command that has just connected waits a round trip longer before it posts, and up to its 20 s while its mailbox is being moved.
While her cell is down nobody can answer, so the reading ends at once, and she vouches for no list.

**Limits.** The device waits for a former home only as long as the new owners expect its mail.

**Tests.** `TestNoTextIsLeftWhenTheOwnersHaveNoMore`, `TestItTakesTwoOwnersToSayThatNoTextIsLeft`, `TestNoTextIsLeftAtAFormerHomeWhenTheNewOneHasNoMore`, `TestDutyACloseFailsIfANewerCallWaitedAtTheRelays` and `TestThoseWhoAreNotSafeIncludeOneWhoseCallWaitedAtTheRelays`. Those of teams are in `team_reading_test.go`.
