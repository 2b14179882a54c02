# A move during the command hides devices from `devices` and `evidence`

**Who found it.** An independent check of the record, in which the operator asked who was behind while cells came and went (`cases/load-in-a-camp`, seed 510017).

**How it showed.** `devices --behind 9` exited with 0, and left out two phones that had never been on. A cell had been added while it ran.
`evidence` leaves out the same names, and counts too few exposed mailboxes. That breaks OPS-14 and OPS-15. `leavers` and `revocations` fail in that case, as they should.

**Cause.** The command picks the live roster first, and then asks that roster's relays. `visitUnder` accepts a relay that has a newer roster by then, and such a relay lists only the names that it owns now.
Nobody asks the new cell. The window is as long as the prompt for the passphrase, or the wait for a relay that is down.

**Fix.** After its answers, each relay is asked which roster it holds. They do not count if a newer one has other cells, or has removed that relay. The command then fails, and says to run it again.
Counts and questions about mailboxes had the same fault, and go the same way (`visitOwner`).

**Cost.** One more round trip to each relay.

**Test.** `TestQuestionsToOwnersFailOnceANewerRosterHasMovedMailboxes`.

**Script.** `cases/bug-record-a-move-hides-devices-that-are-behind`.
