# A waking phone vouches for an old list

**Who found it.** An independent test of the clients.

**Promise.** A restored device asks for the current list, and its posts wait for that (`docs/teams.md`, TEAM-8).

**How it showed.** Dara was removed while her phone was off. Chen was then restored from before that, while the managers were off. Her phone woke, answered
his question with the old list, and took its removal a moment later. His next post exited with 0, and reached her. Any other member's waking phone does the same.

**Cause.** `TakeNews` answers a question at once (`answer` in `endpoint/teams/spread.go`). A removal in the same mailbox waits until that has been read to the end.
The asker takes any answer as the end of its doubt, and the phone that gave it never corrects it.

**Script.** `cases/bug-team-waking-phone-vouches-for-an-old-list`.

**Fix.** A phone that has yet to read its mailbox, or to judge a member's news, stores the question and answers it afterwards.

One that comes in a pouch waits for the rest of that pouch.

**Test.** `TestAWakingPhoneReadsItsMailBeforeItAnswersARestoredOne`, `TestAPhoneTakesAllOfAPouchBeforeItAnswersARestoredOne`.
