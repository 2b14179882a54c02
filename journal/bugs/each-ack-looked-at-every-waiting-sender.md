# Each ack looked at every waiting sender

Found by an independent run of 40,000 devices, and traced by a test of a busy desk.

**How it showed.** Of 12,000 texts from as many senders, half had not reached a desk on a quick link after two minutes. A sender's 12,000 texts took up to 34 s to leave.

**Cause.** A full window still takes small letters, and `pace.Turns` searched its whole line for one at each ack. A feed also read all its queues in the turn in which it started.

**Fix.** An item that has no small letter is not looked at again for that. A turn of the loop has 256 looks, and a feed starts in steps. See [the design](../lines-and-classes.md).

**Cost.** Each waiting stream takes about 70 bytes more.

**Tests.** `TestTheLooksForOneLetterDoNotGrowWithTheLine`, `TestTheWorkOfOneTurnDoesNotGrowWithTheSenders`, `TestTheWorkForOneReceiptDoesNotGrowWithTheRecipients`.
Scripts: `v5-stall-texts-from-thousands-hardly-reach-a-desk`, `v5-stall-long-texts-to-thousands-are-slow-to-leave`.
