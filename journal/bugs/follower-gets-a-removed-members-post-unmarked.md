# A script that follows the inbox gets a removed member's post unmarked

**Who found it.** An independent test of [the marks on posts](post-behind-its-senders-removal-is-unmarked.md).

**Promise.** A script can rely on `team_state` and `unlisted` (TEAM-5, `docs/local-api.md`).

**How it showed.** In a team of two managers, a removal came, and then a post by that person. `inbox --follow --json` printed the post without `unlisted`. Only a later listing had the mark.

**Cause.** A removal [waits for a reading](paused-phone-takes-a-dismissed-managers-removal.md), for up to a minute while mail or a file comes. `TakePost` in `endpoint/teams/posts.go` does not look at
the news that waits, and the post is suspected only once the removal is taken. A follower has had it by then.

**Script.** `cases/bug-team-follower-gets-a-removed-members-post-unmarked`.

**Fix.** A post is also marked while a manager's removal of its sender waits to be judged.

**Test.** `TestAPostIsMarkedWhileItsSendersRemovalWaitsToBeJudged`.
