# An ack reached its sender before any disk

Row REC5. An independent check of a record of clients' requests found it.

**How it showed.** A cell crashed just after a sender had seen `delivered`, and the recipient was then restored. All five texts came again.

**Cause.** An owner passed an ack on at once, and wrote it up to half a second later.

**Fix.** `Owner.Reply` holds every frame that shows an answer until the disk has it. That covers acks of claims, answers to offers and repeated uploads, and replies to a sender's questions.
All three owners now tell the sender, each from its own disk.

**A failed attempt.** At first only the owner that the recipient had spoken to told the sender. With its disk slow, `delivered` took 7 s where it had taken 0.3 s, which
`TestOneSlowDiskCostsNoMoreThanOneDeadRelay` caught.

**Cost.** `delivered` comes one sync later. A message costs each owner one more sync, and its cell two more short frames between relays. An overloaded owner leaves those out.

**Tests.** `TestMailThatWasShownAsDeliveredDoesNotComeAgainAfterItsCellCrashes`, and `checkAckIsSynced` in every simulated run.
