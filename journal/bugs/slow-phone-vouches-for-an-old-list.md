# A phone on a slow link vouches for an old list after a minute

**Who found it.** An independent test of [the fix for paused phones](paused-phone-vouches-for-an-old-list.md).

**Promise.** A restored device posts only by the current list (TEAM-8).

**How it showed.** A removal waited for emil behind a text of 1 MB, on a link of 64 kbit/s. After a minute his phone answered a restored member with the old list. Her post exited with 0, and reached the person who was removed.

**Cause.** `goOnReading` in `endpoint/teams/mailbox.go` sets `caughtUp` when `longestReading` runs out, though mail is known to be waiting. `awaitsOtherMail` takes that for the end of the mailbox.

**Script.** `cases/bug-team-slow-phone-vouches-for-an-old-list`.

**Fix.** A phone whose wait has run out gives its list without the [question's number](any-change-vouches-for-an-old-list.md). That ends no doubt, and the restored phone asks again.
So does a phone whose own posts wait for a change that it has set aside.

**Tests.** `TestAPhoneThatCannotReadItsMailInAMinuteEndsNoRestoredOnesDoubt` and `TestAPhoneWhosePostsWaitEndsNoRestoredOnesDoubt`.
