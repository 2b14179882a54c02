# Announcements mark the old posts of a member who was added again

**Who found it.** An independent test of the fix for [a post that overtakes its sender's removal](post-that-overtakes-its-senders-removal-is-unmarked.md), which caused it.

**Promise.** A script can rely on `unlisted` (TEAM-5).

**How it showed.** Dara was removed and added again, and then posted. When the team was later set to announcements, that post became `unlisted` on the other phones.

**Cause.** `Annotate` in `endpoint/teams/posts.go` compared a post's arrival with its sender's last removal, even one that had been undone.

**Fix.** That date counts only while she is off the list.

**Tests.** `cases/bug-team-announcements-mark-a-returned-members-old-posts` and `TestAnUndoneRemovalMarksNoPost`.
