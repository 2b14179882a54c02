# A dispatcher's next machine could not use her team

U5, U15. Found by an independent test that worked through the runbooks.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A new phone's `remind --team` knew no such team (U5). | A list came only after a post. | A few members who hear of the new key say which list they hold, and the phone asks. | `TestANewPhoneGetsItsTeamsOnceAMemberHasHeardFromIt` |
| A restored phone got no list from a manager who had not accepted the team (U15). | Such a manager vouches for nothing. | She answers whoever signed the last change. The refusal names `team accept`. | `TestAManagerWhoHasNotAcceptedShowsARestoredOneHerOwnList` |

**Cost.** About seven small messages for each team of a replaced phone.

**A second fix.** A second manager's new phone that nobody had heard from knew none of her teams, so `team set north` founded another, and the person whom she left off stayed in the true one.
For 30 days after a lost store, a device now asks up to six of the listed members first (`founding.go`). Unless all answer it refuses, and names the id that founds a team.
At first one answer was enough, and an independent attack on the fix got that from a newcomer.
Joining the two teams afterwards was rejected, since a stranger's invitation could then collect her list.

That costs a round trip. With no signal, one of those phones off, or among phones of 3.0.0, such a device needs the id. `TestASecondManagerWhoHasLostHerStoreFoundsNoSecondTeamOfOneName` shows it.
