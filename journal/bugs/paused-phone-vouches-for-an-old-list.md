# A phone that was paused vouches for an old list

**Who found it.** An independent test of the [fix for waking phones](waking-phone-vouches-for-an-old-list.md).

**Promise.** A restored device asks for the current list, and its posts wait for that (`docs/teams.md`, TEAM-8). A pause may cost time, but never a right answer.

**How it showed.** Emil's program was suspended, as a phone does to an app. A removal waited for him behind a few long texts, and so did a restored member's question. He woke and answered with
the old list, and her post reached the person who was removed. Five texts of 8 kB were enough. A pause of two minutes did the same as one of ten seconds.

**Cause.** `mayLackNews` in `endpoint/teams/news.go` trusts `reading.caughtUp`, which only a link after a time without one resets. It stays true through a pause, and while the inbox holds or fetches a manager's mail.

**Script.** `cases/bug-team-paused-phone-vouches-for-an-old-list`.

**Fix.** A member's question waits for a reading that ends after it came, [as a removal does](paused-phone-takes-a-dismissed-managers-removal.md).

**Test.** `TestAPausedPhoneReadsItsMailBeforeItAnswersARestoredOne`.
