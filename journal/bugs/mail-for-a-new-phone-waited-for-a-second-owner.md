# Mail for a replacement waited for good at a cell that could save it

**Found** by `Harsh` 31942 near 8755065d. In a network of one cell, one relay was dead, and another had found its store in doubt. Other mail was saved
and delivered. But mail that had been sealed to a phone which was then replaced stayed `queued`, with all behind it, and showed no reason.

**Cause.** Before it seals for a new phone, a sender waits for two owners to say which acks of the old one they count. The reasoning was that
saving needs two owners anyway. But a store without witnesses gives receipts, and did not reply.

**A wrong guess.** It was first left, as two faults in one cell. That is so, but nothing made the wait needed.

**Fix.** Such an owner replies to senders once it has all answers, or after a minute. It counts an ack only if it did so before, or on two other relays' word, so
it can only count too few. The mail is then sent again, and the new phone asks about it itself.

**Cost.** The mail takes about two minutes, since that phone also waits 55 s for a second owner.

**Test.** `TestMailReachesAReplacementPastADeadOwnerAndOneWithoutWitnesses`. The seed's own source was not kept, so it was not replayed.
