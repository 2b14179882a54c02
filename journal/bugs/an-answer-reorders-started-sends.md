# An answer reorders what the page has started

**Who found it.** An independent test of the fixes to the page.

**How it shows.** No relay answers for some seconds. She sends a text to a member, posts to the team, and answers a roll call. The member gets the post before the text. Or she posts to a team with a newcomer, writes to the caller, and calls for help. The caller gets the call before the text. Nothing is marked.

**Cause.** `hurry` in `device/started.go` moves a post past an earlier text to another member. And it stops at a post that waits for its list, so it leaves out the texts behind that.

**Fix.** It moves all that is ahead, and a post that is hurried does not wait for the look-up of a newcomer's signer.

**Cost.** That one post goes as it would with no link. A post that waits for its team's list [stays unsent](call-for-help-overtakes-an-earlier-text.md).

**Tests.** `TestAnAnswerDoesNotOvertakeTextsThatAwaitWordOfKeys`, `TestAnAnswerDoesNotOvertakeAPostAtAManagerWhoIsNotListed`.

**Script.** `cases/bug-client-call-for-help-puts-a-post-ahead-of-a-text` and `cases/bug-client-call-for-help-overtakes-a-text-behind-a-post`.
