# A newcomer's word founds a second team

**Who found it.** An independent test of the fixes to teams.

**How it shows.** A second manager's new phone runs `team set`, to put one person in another's place. Only the newcomer's phone is on. The command founds a second team and exits with 0, and the person who was left off still gets the first team's posts.

**Cause.** `MayFound` in `endpoint/teams/founding.go` goes on 5 s after one denial. Someone who is being added knows of no team in either case.

**Fix.** All who were asked must deny it. They are up to six, from all over the list.

**Cost.** If one of them is off, the team needs its id.

**Test.** `TestASecondManagerWhoHasLostHerStoreFoundsNoSecondTeamOfOneName`.

**Script.** `cases/bug-team-newcomers-word-founds-a-second-team`.
