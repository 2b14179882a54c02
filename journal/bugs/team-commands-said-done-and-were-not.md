# Commands on a team exited with 0, and had not done what they said

CLI6, CLI10, L12, R7. Found by an independent test of the commands, an audit of the stated limits (L12), and tests after other projects' bug reports (R7).

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `team remove` removed nobody (CLI6). | The device had yet to hear that he was back, so it signed nothing. | It reads its mailbox first, and always signs a removal by name. | `TestRemovingSomeoneWhoSeemsGoneWinsOverHerReturn` |
| No member was told of a removal (CLI10). | Room was checked for other mail than was sent, and the real mail was dropped. | Room is taken for exactly that mail, before any is queued. | `TestAChangeGoesToEveryMemberOrIsRefusedHoweverLittleRoomIsLeft` |
| A restored manager's `team set` dropped a member unseen (L12). | It did not wait for the present list. | It waits, and is refused without one until she accepts the old one. | `TestARestoredManagerSetsATeamOnlyFromItsPresentListAndIsToldWhomSheDrops` |
| Merged cells emptied teams in silence (R7). | A blank means no team, and only the new size was printed. | Every change names whom it removes. A column that looks merged throughout is refused. | `TestMergedTeamCellsAreRefused` |

**Cost.** A repeated `team remove` adds a change to the history. A restored manager with no answer needs `team accept` before `team set`.

**Failed attempts.** Reading the mailbox first at first let `team set` bring back someone whose removal its user had never seen. Seed 7045 of the random test found that
(`TestAnUpdateUndoesNoChangeThatItsUserCouldNotSee`).
Refusing any team of one row with a blank below it also refused an ordinary list.
