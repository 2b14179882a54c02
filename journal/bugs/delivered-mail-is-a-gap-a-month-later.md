# Mail that a new phone took is a gap a month later

**Who found it.** An independent test of the fixes to gaps.

**The promise.** BAK-7 and MSG-7: a new phone reports a gap for a sender who has not sent its mail again.

**How it shows.** A text waits for a phone that is replaced. Its sender sends it again, and the new phone takes it. Within the month the mailbox moves to a new cell, or two of its relays are burned in turn.
After day 31 the new phone reports an `unsure` gap for that sender, though it has every text.

**Cause.** A new owner keeps the lost phone's letter for a roster's longest life from the day on which it got it. The new phone's ack ends after 30 days, since `neededAnswers` pins only what the same key's letters name.
`wasTaken` then says no, and `Stranded` lists the sender. By reading, the purge then makes a note of it, and `recover` on a later phone brings the text again, with no mark.

Also by reading, a former owner keeps its notes for good and gives them again under each roster. So a note that was deleted, since its message had been taken, returns once that ack has ended.

**Script.** `cases/bug-record-delivered-mail-is-a-gap-a-month-later`, and the same with `BURNS=1`.

**Fix.** A sender's answers are kept, and handed on, for as long as another phone of the name has mail from that sender (`mayAnswerLostMail`). A former owner deletes its notes after a roster's longest life.

**Tests.** `TestMailThatWasSentAgainIsNoGapOnceItsAckIsOld` and `TestFormerOwnersDoNotBringAnEndedNoteBack`.

**Cost.** Those answers can stay for a month after the last move.
