# A member who was away does not learn that a new manager has removed her

Found by an independent test of teams, with random changes and no faults. It is also in 3.0.0. It is [fixed](stored-team-changes-were-judged-wrongly.md).

While her phone is off, a manager is appointed and then removes her. Her phone goes on showing the team as `accepted`. The other lists are right.

The likely cause is that her farewell comes ahead of its signer's appointment. `List.Unknown` then leaves it out, and `merge` in
`internal/endpoint/teams/take.go` drops it as nothing new.

`cases/bug-team-removal-by-a-new-manager-is-not-shown` shows it.
