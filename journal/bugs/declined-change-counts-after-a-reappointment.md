# A declined change counts once its signer is appointed again

Found by an independent test of teams. It is [fixed](stored-team-changes-were-judged-wrongly.md).

A dismissed manager, who has not heard of that, ends the team. Every device doubts the change, and the other manager declines it.
When he later appoints her again, every member takes the change and shows `removed`, while he still lists them all. If her change
removed him instead, the team can be left with no manager.

Doubted changes are judged again at each new list, and `merge` in `internal/endpoint/teams/take.go` then takes their sender for a
manager. `Settle` tells nobody of a decline if the change would dismiss the manager who declines it.

`cases/bug-team-declined-change-counts-after-a-reappointment` shows it.
