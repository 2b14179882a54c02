# Two managers who decline at the same time remove a member

Open.

**Who found it.** `TestRandomForgeriesRemoveNobodyFromATeam`, in 9 of 1,790 seeds from 52000001. The first is 52000135. It was not played on the real programs.

**Promise.** A change that a manager declines does not count (`docs/teams.md`, Changes in doubt).

**How it shows.** A thief or a dismissed manager signs two removals of one member. Two managers each decline another of them, and neither has heard of the other's answer. The member is then out on every phone, until one of them adds her again.

**Cause.** `Settle` in `endpoint/teams/doubts.go` declines a removal by merging it and adding that person again. Each addition has seen only one removal, and so loses to the other.

**A failed attempt.** Keeping a declined removal out of the history, as is done for a manager's own dismissal, passed all nine seeds. But a member who had confirmed the removal then left that person out for good,
which takes only one forgery (`TestAManagersDeclineUndoesARemovalThatAMemberHasConfirmed`). Undoing it only once a member shows that she has it has not been tried.

**Test.** `TestKnownTwoManagersWhoDeclineTwoRemovalsKeepTheMember`.
