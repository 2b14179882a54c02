# A post that overtakes its sender's removal is not marked

**Who found it.** An independent test of [the marks on posts](post-behind-its-senders-removal-is-unmarked.md).

**Promise.** A post that waited at the relays together with its sender's removal is marked `unlisted` (TEAM-5, `docs/teams.md`).

**How it showed.** Dara's removal was saved behind five long texts, and she posted afterwards. The post stayed unmarked for good on a phone that had been off, in a team of one manager.
So it did on a phone that had been suspended, in a team of two.

**Cause.** `TakeNews` in `endpoint/teams/news.go` suspects earlier posts only if the team has several managers, and the mailbox has not been read since the link came.

**Script.** `cases/bug-team-post-that-overtakes-its-senders-removal-is-unmarked`.

Open.
