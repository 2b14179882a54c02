# An independent test of the changes to teams after 4.0.0

The tester had written none of them. The machine was very busy.

## Finds

| Find | State |
| --- | --- |
| [`team set --all` failed after a restore, went halfway, or set one team twice](bugs/setting-all-teams-stopped-or-went-halfway.md) | Fixed |
| [A laptop that woke sent a text that its standby had cancelled](bugs/a-woken-laptop-sent-what-its-standby-had-cancelled.md), in three ways | Fixed |
| [A command was refused for a removal that `team list` would have shown](bugs/a-team-command-did-less-than-it-was-asked.md) | Fixed |
| [A founder's new phone lost members whom it had listed](bugs/a-new-phone-loses-someone-whom-it-listed.md) | Fixed if a member answers who has the removal |
| [Around a cut, an addition was lost and a removed member came back](bugs/one-seed-lost-an-addition-and-a-removal-at-a-cut.md) | Fixed |
| [Managers on 4.0.0 miss a farewell after a cut](bugs/a-cut-dropped-a-farewell.md) | Only read. The fault is in their program, so it is an upgrade step and has no test. |

## What held

- **A nightly `team set --all`, as single commands on the real programs.** With one manager it never gave `team_changed`, also after `team end` and `team remove`. With two, it named the other's addition or display name once, and the repeat went through.
  So a script must repeat it, or a busy second manager holds up every team's leavers.
- **A team of about 1,000 through a cut, on the real programs.** Of those, 985 had no phone, and three ran 4.0.0. The second manager removed two and added two with no link, while the first cut the history in 22 large changes.
  A member and the first manager were then restored to before the cut, and the removed two were added again. With the first manager on either release, each of eight posts reached exactly the right people.
  Two earlier runs compared only lists, one with the second manager on 4.0.0. In the other, her additions became a doubt on both managers' phones, as the manual allows, and her removals held.
- **A folder that was put back by hand** waited for the present list before it posted.
- **A device that hears of its standby in the middle of a run.** A caller keeps nobody `safe` until her phone has answered again (`TestACallerThatWakesBesideItsStandbyKeepsNobodySafeUntilHerPhoneHasAnswered`).
  In simulations that were not kept, mail went on opening in both directions for two days, on a first phone and on a new one. A folder that was restored and later put back took no pouch's reply again.
- **Random runs of teams** on fresh seeds, each of 20 runs: 21 seeds of all five tests, and 86 more of the cuts. Seed 93000009 gave the two finds around a cut.
  In 93502001, a phone whose list showed no cut still asked about a removal that a cut had dropped, of someone who seemed to be out anyway. It has since been traced, and the question is right. She was on the phone's list, and `team list` hid her only because a phone's own dropped removal holds until it is settled. The cut had been voided meanwhile, so the list showed none.
- **`cases/load`** with restores, new phones and copies broke no rule about teams: seed 93001, and 93002 with an upgrade from 4.0.0. Both reported deleted or expired messages under the checker of 4.0.0, and both records pass the one that knows the new rules of erasing.

Camps were only read, as were the page's and the bindings' calls. Those go through the same functions of `device`.

## The changed checks

| Check | Verdict |
| --- | --- |
| `TestAnUpdateUndoesNoChangeThatItsUserCouldNotSee` | Stricter. It still requires the same list, and now the refusal's words, an unchanged version and a repeat that works. |
| `TestAnUpdateNamesNoRemovalThatItOnlyFetched` | As strict. A refusal stands where a remark did. |
| `TestALateRemovalOfSomeoneWhoWasAppointedMeanwhileIsRepeated` | Stricter. The old one required the bug. |
| `TestRandomCutsOfATeamBringNobodyBackAndEndInAgreement` | Too lax: its user settled any doubt about a cut, which would hide a removal that a phone should have repeated. Such a doubt now fails unless its signer has lost her place or her phone. It is rare: one in 120 runs. At first the new check also required the list to show a cut, which seed 93502001 broke. That clause is gone. A second reader found the rest stricter than before. |
| `bug-client-team-remove-says-done-and-removes-nobody` | The added wait hid a needless refusal. The script is as it was, and passes. |
