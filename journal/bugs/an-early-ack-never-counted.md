# An ack that came while its owners were catching up never counted

In `Harsh` seed 3021838 a replacement phone was shown a message that its predecessor had acknowledged long before.

**Cause.** An owner decided whether an ack counts only when it came. One that may lack a record cannot tell that the key still has its name, and all three were in that state.

**Fix.** Such an ack is listed on disk as undecided. The owner decides when it has caught up, when its records are complete, and at each housekeeping. That also covers a card that comes after its ack.

**Test.** `TestAnAckThatCameEarlyCountsOnceItsKeyProvesToHaveTheNameStill`.
