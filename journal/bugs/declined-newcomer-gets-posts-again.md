# A newcomer who was declined gets posts again

**Who found it.** An independent test of the fixes to teams.

**How it shows.** A member declines someone whom a revoked phone had added. Another member's phone comes on, and shows the same list. Her next post reaches the newcomer, with no question.

**Cause.** `witness` in `endpoint/teams/newcomers.go` clears all of `unwitnessed`, and so also `shunned`.

**Fix.** Only a manager's list ends a decline. That costs nothing.

**Test.** `TestOnlyAManagersListEndsAMembersDeclineOfANewcomer`.

**Script.** `cases/bug-team-declined-newcomer-gets-posts-again`.
