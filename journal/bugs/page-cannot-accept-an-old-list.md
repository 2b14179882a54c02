# A restored phone in a team of 3.0.0 cannot post from the chat page

**Who found it.** An independent test of the chat page, in Chromium.

**Promise.** After a restore, a post is refused only until a member answers or the user accepts the team again (TEAM-8).

**How it showed.** Chen's phone was restored, and his team's other phones ran 3.0.0. The page refused his post and told him to run `team accept`. It offered only "Try again", "Edit" and "Delete".

**Cause.** Since [another fix](any-change-vouches-for-an-old-list.md), an answer from 3.0.0 ends no doubt. The page could accept only an invitation, or a team that was left.

**Fix.** The refused post has the button "Use this list". A refused roll call has none, so its caller must post first.

**Tests.** `cases/bug-client-page-cannot-accept-an-old-list` and `TestARestoredPhoneThatNobodyAnswersCanGoByItsOwnList`.
