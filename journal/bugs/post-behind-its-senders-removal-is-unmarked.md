# A post that comes behind its sender's removal is not marked

**Who found it.** An independent test of [the fix for paused phones](paused-phone-takes-a-dismissed-managers-removal.md), which caused it.

**Promise.** A post from someone who is not on the list is marked `unlisted` (TEAM-5).

**How it showed.** In a team of two managers, dara was removed and then posted, while emil's program was suspended. He got the removal and then the post, which stayed unmarked for good.

**Cause.** The removal now waits for a reading, and a post that comes meanwhile is judged by the old list. `TakeNews` in `endpoint/teams/news.go` sets `backlog` before `hasReadPast` begins that reading, so
`moveTo` notes no suspect posts. The wait lasts up to a minute while mail or a file keeps coming.

**Script.** `cases/bug-team-post-behind-its-senders-removal-is-unmarked`.

**Fix.** Each change is stored with the inbox's position when it came. Once it removes someone, her posts since then are marked, whatever it waited for, and across a restart.

**Test.** `TestAPostThatComesBehindItsSendersRemovalIsMarked`.
