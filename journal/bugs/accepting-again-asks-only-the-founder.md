# Accepting a team again asks only its founder

Found by an independent test of the clients and connectors, in 3.0.0.

**How it shows.** A member leaves a team, and accepts it again after its founder has stepped down. After 150 s he has no list and cannot post, though
the other manager is online.

**Cause.** `Accept` in `endpoint/teams/manage.go` asks the founder alone, who no longer has the list. `Leave` keeps no manager's name.

**Script.** `cases/bug-client-accepting-again-asks-only-the-founder`.

**Fix.** `Leave` keeps the managers' names, and those of a few who write to the team later. `Accept` asks them all, so the list may come several times.

**Test.** `TestATeamThatIsAcceptedAgainGetsItsListThoughItsFounderHasGone`.
