# A dispatcher's next machine could not use her team

U5, U15. Found by an independent test that worked through the runbooks.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A new phone's `remind --team` knew no such team (U5). | A list came only after a post. | A few members who hear of the new key say which list they hold, and the phone asks. | `TestANewPhoneGetsItsTeamsOnceAMemberHasHeardFromIt` |
| A restored phone got no list from a manager who had not accepted the team (U15). | Such a manager vouches for nothing. | She answers whoever signed the last change. The refusal names `team accept`. | `TestAManagerWhoHasNotAcceptedShowsARestoredOneHerOwnList` |

**Cost.** About seven small messages for each team of a replaced phone.

**Left.** A second manager's new phone that nobody has heard from knows none of her teams, so `team set north` founds another. It prints the new id, and the name is then refused as ambiguous.
