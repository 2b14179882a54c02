# Teams' lists were dropped, or outlived a removal

**Who found it.** Independent tests of teams, of restores and of wrong clocks.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `trust-restored-manager-removal-undone`, `wrong-team-set-again-misses-a-new-phone` | A list equal to the one held was not sent. | Every list is. One that is set after a restore also overrules the lost store's, whatever the clocks were (K37). |
| `trust-old-backup-never-asks-for-team-list`, `wrong-team-accept-lost-under-expiry`, `wrong-many-replaced-members-get-no-list`, `wrong-replaced-member-of-many-teams-loses-lists` | A want was erased when it was asked, though the question or its answer could be dropped. | A want lasts until it is met. Lists are rationed by bytes, and one that was asked for is not turned away. |
| `trust-removal-undone-if-the-backup-lacks-the-team`, from an independent test of the clients | Only a list that followed one in the backup overruled the lost store's. | A manager that was ever restored treats each new team so, and asks a member for its list. That costs one more copy of it. |
| `wrong-restored-managers-list-never-reaches-a-removed-member`, from the same test | A removed member ignored a list below its farewell's stamp, and had no list to show the manager. | It takes any list that the manager's phone itself sends it. If such a list comes late, the member seems to be back until the manager answers its first post; it gets no posts. |
| `trust-folder-copy-of-a-once-restored-manager-undoes-a-removal`, from an independent test of that fix | The mark that overrules was part of a copied folder, and news of going back kept it. | It is kept only if it was set in this run, or the relays have yet to confirm the restore. Keeping it for this run alone lost a list that was set offline. |
| A restored device posted to the backup's list (K12). | It only warned. | Its posts wait for a member's list, or for the user's word. |
| `wrong-ended-teams-use-up-the-room` | Ended teams counted, and the limit was the member's secret. | Only open teams count, and the manager refuses the one that would not fit. |
| A saved removal was lost with the manager's phone. | Every list of an ended key was ignored. | That phone's own mail may still remove members. |
| A manager's new phone told nobody whom it left off. | It never knew them. | A few members show it the former list. |
| A manager became a stranger when the mail to her expired. | That the user had written went with the last message. | It stays until the conversation is deleted. |
| `trust-second-key-unmarked` | A key met by its card counted as heard. | A message is marked if the last one had another key. |

**Cost.** `team set` with no change sends the whole list. With no signal, a post waits up to 20 s after a start before it is queued. A restored device that reaches no member can't post until its user accepts the team again.

**Wrong guesses.** An independent attack broke the first fix three times. Two restored members confirmed an old list to each other. The mark that overrules a lost store was itself backed up, so a second
restore signed a removed member back in. And a folder that was put back by hand posted before its relays could tell it so.

**What can't be fixed.** A member that has heard nothing of a removal still posts to whoever was removed (K37). Holding posts on a
member's mere claim of a newer list would let any member silence another.

**Tests.** `internal/endpoint/team_wants_test.go` and `TestEachKeyThatFollowsAnotherIsMarkedWhicheverCardWasMetFirst`.
