# An answer to a roll call hurries a post to someone who was removed

**Who found it.** An independent test of teams.

**Promise.** A post that waits for its team's list stays unsent when an answer leaves (`docs/roll-call.md`).

**How it showed.** Someone was removed while a member's phone was off. The member started it, wrote a post and answered a roll call, all before its first link was open.
The post reached the removed person. Without the answer it waited, and did not.

**Cause.** `Unsent.awaitsList` is false with no link, even in the first 20 s of a run, when the post is in `awaitHome`.

**Script.** `cases/bug-team-answer-hurries-a-post-to-someone-removed`.

**Fix.** A post that is waiting for the first links after a start stays unsent too.

**Test.** `TestAnAnswerHurriesNoPostBeforeTheFirstLinkOfARun`.
