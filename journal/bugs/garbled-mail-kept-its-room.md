# Mail that could not be opened kept its room

Covers N5.

**Cause.** Only an ack deleted a letter, and an ack came from the segment's secret. A recipient that could not open the header had
no way to give one. So the letter stayed, counted against its mailbox, and was pushed again and again.

**Fix.** The recipient signs a refusal of that letter's ref, which deletes it at every owner. A letter is taken only behind the one
that it follows, so none can wait for a letter that never comes. A false signature is disputed, and the owner then drops it.

**What is left.** A letter of a form that the phone does not know waits for an upgrade. It leaves the mailbox's quota when its sender is revoked.

**Tests.** `TestMailThatCannotBeOpenedGivesUpItsRoom` and `TestAFalseSignatureHarmsOnlyItsSendersLaterMail`, in `internal/relay`.
