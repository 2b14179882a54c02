# A cancelled message came from a backup, unmarked

**Open.** A record check under all faults found one such message among 5,878. A text waited in a sender's backup, and was then cancelled before it had left. Later mail was delivered.
The restored backup knew nothing of the cancel and sent the text, which is a stated limit. But the recipient did not mark it `late`.

**Cause.** A letter is dated when it is first sealed. This one was first sealed after the restore, so its date is above that of the later mail. The model of letters lists this case.

**Not tried.** The recipient could compare the times of writing, which are in the labels. Those are phones' clocks, and going by them caused the false marks of N15. The sender would have to
say which messages are older than its restore.

**Test.** `TestKnownACancelledTextThatABackupSendsIsMarkedLate`.
