# A replacement was not told of mail that only the lost phone could open

Random runs of the real programs, which replaced phones very often, lost saved mail with no gap in 20 of 53 runs.

| Cause | Fix |
| --- | --- |
| An owner took any later letter for the new phone as a sign that all had been sent again. But the sender may have been restored without that mail. | It looks for the id at the end of each chain. A later letter after a break shows that the rest will not come. |
| A lost phone's mailbox went to no new owner, so a move or two burns hid it. | It is compared and handed off until it is purged. A row then says so, or owners that purge at different times would refill each other for ever. A refusal of it holds up no verdict. |
| The phone asked only once an hour. | It also asks after any letter that follows a break. |

**Tests.** `TestStrandedMailIsReportedThoughItsRestoredSenderWritesOn` and `TestStrandedMailIsReportedByOwnersThatAreNewSinceTheLoss`.

An owner remembered the break only until it restarted. [That rule is gone](a-new-phone-could-not-open-saved-mail.md).
