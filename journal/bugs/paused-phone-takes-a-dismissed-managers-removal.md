# A phone that was paused takes a dismissed manager's removal

**Who found it.** An independent test of the [fix for waking phones](waking-phone-vouches-for-an-old-list.md).

**Promise.** A removal counts if it was saved before its signer's dismissal was, and a device reads its waiting mail to the end before it judges that (`docs/teams.md`, TEAM-1).

**How it showed.** Emil's program was suspended. Amina's dismissal waited for him behind twenty long texts, and her removal of dara was saved five seconds after it.
He woke and took the removal. All the others kept dara, and his next post exited with 0 and did not reach her.

**Cause.** `waits` in `endpoint/teams/news.go` needs no reading while `reading.caughtUp` holds, and [a pause leaves that true](paused-phone-vouches-for-an-old-list.md).

**Script.** `cases/bug-team-paused-phone-takes-a-dismissed-managers-removal`.

**Fix.** A change that takes something from a team of several managers waits for a reading that ends after it came (`hasReadPast`).

**Cost.** It counts about half a second later, or up to a minute later while mail keeps coming. A post waits for that, for up to 20 s, and then has it judged at once.

**Test.** `TestAPausedPhoneTakesNoRemovalThatWasSavedAfterItsSignersDismissal`.
