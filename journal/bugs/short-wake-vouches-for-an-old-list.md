# A phone vouches for an old list after a short wake

**Who found it.** An independent test of the [fix for waking phones](waking-phone-vouches-for-an-old-list.md).

**Promise.** A restored device asks for the current list, and its posts wait for that (`docs/teams.md`, TEAM-8).

**How it showed.** A removal waited for emil behind a backlog. His first wake took a restored member's question, and ended before the removal. His next start answered
with the old list, and the member's post reached the person who was removed.

**Cause.** `mayLackNews` in `endpoint/teams/news.go` holds a stored question only while a reading runs. At a start there is none yet, since there is no link.

**Script.** `cases/bug-team-short-wake-vouches-for-an-old-list`.

**Fix.** A question that came from a relay waits until a reading has ended, in whatever run that is. No command hurries it.

**Test.** `TestAWakingPhoneReadsItsMailBeforeItAnswersARestoredOne/short`.
