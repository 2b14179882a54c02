# A cancelled message came from a backup, unmarked

A record check under all faults found one such message among 5,878. A text waited in a sender's backup, and was then cancelled before it had left. Later mail was delivered.
The restored backup knew nothing of the cancel and sent the text, which is a stated limit. But the recipient did not mark it `late`.

**Cause.** A letter is dated when it is first sealed. This one was first sealed after the restore, so its date was above that of the later mail.

**Fix.** A letter also says how long its message had waited, and the recipient goes by the time of writing. That is the relays' time if the sender had it.
Otherwise it is the phone's clock, corrected at sealing by its distance from the relays'. The field takes no room in a letter that leaves at once, and up to 7 bytes otherwise.

| Option that lost | Why |
| --- | --- |
| Compare the labels' times | Those are phones' clocks, uncorrected. They caused the false marks of N15. |
| Date the letter itself at its writing | Dates order mail. A wrong clock after an unnoticed restore would reorder true mail, where now it can only mark it. |
| Compare a time of writing with the last date | A whole backlog is written before its first letter is dated, so all that followed the cancelled text would be marked. |
| Let later letters list what was cancelled | It needs no clock, but tells the recipient of every cancel, and has no bound. |

The time of writing at first had the 5 s that a date has after a break. A store that was lost within those then had its mail come after the next store's, unmarked (`Random`, seed 3001380).

**Left.** If a phone writes after a reboot with no relay in reach, and its clock is changed before the message is sealed, the time of writing is wrong by that change.
That matters only if its store has also gone back. The model of letters does not have the field.

**Test.** `TestOnlyTheCancelledTextThatABackupSendsIsMarkedLate`.
