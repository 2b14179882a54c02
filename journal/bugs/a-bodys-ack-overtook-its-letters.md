# A long text waited for good for a body that its sender still had

**Found** by `Harsh` 9104812 at 84643671. A sender heard the ack of a long text's body, and not that of its letter. The recipient's cell then lost all three
disks, and the recipient its store.

**Cause.** The sender gave the new stores the letter, but not the body, which it took for delivered. The phone could not take the letter without it.

**Fix.** A body's ack counts only once the letter's has come. Until then the claim is offered like any other, so owners that lack the body get it again.

**Test.** `TestASenderGivesABodyAgainUntilItsLetterIsAcknowledged`.
