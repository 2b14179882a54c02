# Two managers who decline at the same time remove a member

**Who found it.** `TestRandomForgeriesRemoveNobodyFromATeam`, in 9 of 1,790 seeds from 52000001. The first is 52000135. It was not played on the real programs.

**Promise.** A change that a manager declines does not count (`docs/teams.md`, Changes in doubt).

**How it shows.** A thief or a dismissed manager signs two removals of one member. Two managers each decline another of them, and neither has heard of the other's answer. The member is then out on every phone, until one of them adds her again.

**Cause.** `Settle` in `endpoint/teams/doubts.go` declines a removal by merging it and adding that person again. Each addition has seen only one removal, and so loses to the other.

**A failed attempt.** Keeping a declined removal out of the history, as is done for a manager's own dismissal, passed all nine seeds. But a member who had confirmed the removal then left that person out for good,
which takes only one forgery (`TestAManagersDeclineUndoesARemovalThatAMemberHasConfirmed`).

**Fix.** The addition names the removals that it declines, and need not have seen one that another such addition has (`Overturning` and `outlasts` in `protocol/team/decline.go`).
Release 4.0.0 makes another list of those same changes, under the same version, so nothing would ever correct it. A manager's phone that holds both declines therefore adds that person once more
(`reaffirm.go`). That also gives a manager her office back, which the merge cannot do, since who is in office decides whose decline counts.

| Also considered | Why not |
| --- | --- |
| The merge passes over any removal that a manager has declined | A prototype passed the tests. But 4.0.0 signs such declines too, so a stored list could gain a member at an upgrade. And a decline gives nothing by itself, so the checks on a revoked key's gifts would miss it. |
| Only the second addition | Posts miss her until a manager has both declines, and her phone erases its list meanwhile. |

**Test.** `TestTwoManagersWhoDeclineTwoRemovalsKeepTheMember`, `TestTwoManagersWhoDeclineTwoRemovalsOfAThirdKeepHerInOffice`.
