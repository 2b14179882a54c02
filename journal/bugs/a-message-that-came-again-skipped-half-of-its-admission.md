# A message that came again skipped half of its admission

The scripts are `v5-files-message-that-comes-again-escapes-the-timer` and `-hides-a-new-key`.

**Who found it.** An independent test of saved attachments.

**How it showed.** After a restore a message came again for its file. It had no expiry under the conversation's timer, and no `key_changed` though it was the first from a new phone.

**Cause.** `reopen` was a copy of part of `take`. It also left out the nameplate, the note of protection, and all that is done for a message that cannot be read.

**Fix.** `Inbox.show` is the one way from a letter to the user, for mail in its turn, for covers and for a recovery. Only the marks of its place differ.

**Cost.** None.

**Tests.** `TestAMessageThatComesAgainGetsTheTimerThatItsSenderHadNotHeardOf` and `TestAMessageThatComesAgainShowsThatItsKeyIsNew`.
