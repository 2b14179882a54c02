# A restored member never got its team's list again, and a removed manager could add a member

**Found** by `TestRandomChangesToATeamBringNobodyBackAndEndInAgreement` on seed 502. Both managers that a member's backup knew had left the team since, and the phone
of the first had then been replaced. After a restore the member kept its old list for good. A change with an ended key was taken only from a manager of that list, and those had erased theirs.

**A fix that was taken back.** Commit fc3c0ac2 also took such a change if one of those managers had signed a later one on top of it. But a thief can sign an addition, withhold it,
and send a harmless change that names it as a parent. Every later change then follows the addition. A removed manager could already do that, since her removal seemed to have seen it.

**Cause.** To follow a change was taken for having seen it. A list can lack a parent with no liar too, since a removed member shows only the change that removed her.

**Fix.**

- A change says whether its signer lacked any of its history (`Gapped`). If so, she has seen only its parents, and she names as parents all the changes that matter to it.
- A list takes a new right, or an ended key's change, only on the word of one of its managers. She has sent it, or has signed it or seen it, with a good key. Her appointees then count too.

| Option | Why not |
| --- | --- |
| Take no change whose parents are missing | A removal must count without them: from a farewell, and from a lost phone whose additions are refused. |
| Build on no such change | Whoever it removed could never be added again. |
| The first rule alone | A manager resigns on top of her withheld addition, and no honest dismissal is ever made. |
| The second rule alone | It is fc3c0ac2's hole. |

Those were reasoned through, and not built.

**More of the kind.** Each has a test in `team_forger_test.go` or `team_managers_test.go` that failed first.

| Fault | Fix |
| --- | --- |
| A new display name undid a removal that its signer followed and had not seen. | Giving goes by what was seen too. |
| A removed manager backdated a "first list", whose members her cutoff then spared. | Not if her dismissal followed the cutoff and had not seen that list. |
| A thief's change gave nothing when a manager judged it, and did once its parent came. | She takes back all that it names. |
| A member who lacked one change dropped a manager's last ones, and could not ask her for them. | One who leaves sends the whole list. |
| A resignation that came alone voided all that its signer had given, and put the member out. | It waits for its parents. |

**A wrong guess.** We thought that only dismissals needed to know what they had seen. `TestRandomForgeriesAddNobodyToATeam` then failed 13 of 800 runs, which showed the first and the last row.

**Left.** If no good key of a known manager stands behind an ended key's change, the true list is one that a thief could have made. A manager whose list has a gap signs only for her own changes.
A member who has taken a change while its signer still was a manager on her list keeps it if that manager has resigned, since nobody dismissed her.

**Runs.** Seeds 490 to 549 give 1,200 runs of each random test. Without forgers, 3 end in disagreement (532/0, 535/10, 543/19). In each, a replaced phone made the last change, as above.
With forgers, 2 failed. In 549/8 the check was wrong, since the forger had been appointed again. In 543/4 a removed manager signed for a thief's change before the others had heard of her removal.
The threat model has that, and the check now passes over both.
