# A team with a long history could add nobody

K33. The design of merging found it, and then a script that reached the limit after 86 changes.

**How it showed.** After 4,000 changes or 2 MiB, `team add` was refused for good.

**Cause.** The history was never cut. [The three simple cuts](../team-merging.md) bring removed people back, or let a dismissed manager sign any list.

**Fix.** `protocol/team/cut.go`. At the old limit a manager restates all the members, in an ordinary change. Much later a second change cuts the history there, if nothing has crossed it and the list stays the same.
A merge then ignores all that does not follow the restatement, so a replay does nothing. Appointments and dismissals are never dropped, and what is left goes by the unchanged rule.

| Also designed | Why not |
| --- | --- |
| A summary that replaces the managers' history too | A dismissed manager could give a new phone a "later" one, and no true list would ever undo it. |
| A new team that takes the old one's place | Its id changes, and a removal or a dismissal that crosses the move is lost. |
| A higher limit | It only puts the fault off. |

**Cost.** Nothing changes below the old limit, but that a change of managers names the last one, in 16 bytes. Above it, each member gets the whole list once for each 2 MiB.
A manager who is offline across a whole cut has [her changes repeated](a-cut-dropped-what-it-had-not-seen.md). If she has dismissed the very manager who restated the list, the team falls back on the history that she has, and lacks the changes between that and the restatement.
Phones of 3.0.0 ask for a cut list again after posts, and stop following at twice the old limit. Changes of managers still have a limit, of 7,000, and a team has 1,500 cuts.

**Tests.** `TestATeamWithALongHistoryTakesANewMember`, `cut_test.go` beside it, and `TestATeamAgreesAcrossACutOfItsHistory`.
