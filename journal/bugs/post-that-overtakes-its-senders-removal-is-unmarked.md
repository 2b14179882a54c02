# A post that overtakes its sender's removal is not marked

**Who found it.** An independent test of [the marks on posts](post-behind-its-senders-removal-is-unmarked.md).

**Promise.** A post that waited at the relays together with its sender's removal is marked `unlisted` (TEAM-5, `docs/teams.md`).

**How it showed.** Dara's removal was saved behind five long texts, and she posted afterwards. The post stayed unmarked for good on a phone that had been off, in a team of one manager.
So it did on a phone that had been suspended, in a team of two.

**Cause.** `TakeNews` in `endpoint/teams/news.go` suspects earlier posts only if the team has several managers, and the mailbox has not been read since the link came.

**Script.** `cases/bug-team-post-that-overtakes-its-senders-removal-is-unmarked`.

**Fix.** The number of managers no longer matters. And a removed person's post is marked if this device received it after the date of her removal, which also covers a pause and a slow link.

**Cost.** A manager whose clock is slow marks some earlier posts too. One whose clock is fast leaves a paused phone with only the other rule.

**Test.** `TestAPostThatOvertakesItsSendersRemovalIsMarked`.

**A fault of the fix.** An independent test found that the date also marked the posts of someone who had been added again, once the team was for announcements. It now counts only while she is out (`TestAnUndoneRemovalMarksNoPost`).
