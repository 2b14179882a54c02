# `team set --all` failed after a restore, or went halfway

Found by an independent test, which ran a nightly `team set --all` as single commands.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After a restore it failed with `old_list` four times in a row, with every member connected. Leavers stayed in their teams. | Its check did not wait for the present lists, and the command ended before their answers came. | The check waits up to 20 s, as a single `team set` does, for all teams at once. |
| After a restore, it set some teams and stopped at a new one. | Whether a team may be founded was no part of the check. | It is now. |
| Given `north` and `North`, or `north@amina`, it set one team twice and succeeded. The members of the first were out. | Nothing compared the teams that the names meant. | It refuses. |

**Tests.** `device/team_updates_test.go`.
