# A founder's new phone could empty her team, or demote its other managers

Each began with `team set` on the founder's new phone, before it had the list. The model starts every device with a list, so it reaches none of them.

| How it showed | Cause | Fix |
| --- | --- | --- |
| She had been demoted or removed, and set the same members again. All of them were dropped, so a roll call of the team would not have asked them. | Her cutoff cancelled her old additions, since what is taken always counts. Her new ones gave nothing, since she was out of office. | A cutoff spares the members of the first list that it came with. |
| She had been removed, and her phone went on showing her as the manager. | The farewell was signed by a manager of whose appointment it had never heard. It also refused any list on which she was no manager. | A founder's farewell has the appointments that she had seen. Her new phone takes such a list as it takes any first one. |
| She had been removed, and listed someone who had no list. That phone took hers, and then refused the true one for good. | The true list has a revoked key's changes, which only a known manager may pass on. | Her phone withdraws its list once it finds out. Believing the true list instead would also let a thief's in. |
| Her list named someone whom she had removed. The other manager was demoted, and those whom he had added were removed. | That person's farewell came first, and counted as the old list. The true list then looked like a thief's, and was taken back. | Only a change that gives something counts as the old list. |

Ignoring a dismissed manager's cutoff would have been simpler. But a dismissal made at the same time would then bring back whoever she had left off.

The tests are in `internal/endpoint/team_founder_test.go`.
