# An ack that came while its owners were catching up never counted

A replacement phone could be shown a message that its predecessor had acknowledged long before. We found this by reading, and wrongly took it for the cause of `Harsh` seed 3021838.
There the ack reached two owners just after the phone's card had become void, so it rightly does not count.

**Cause.** An owner decided whether an ack counts only when it came. One that may lack a record cannot tell that the key still has its name, and all three may be in that state.

**Fix.** Such an ack is listed on disk as undecided. The owner decides when it has caught up, when its records are complete, and at each housekeeping. That also covers a card that comes after its ack.

**Test.** `TestAnAckThatCameEarlyCountsOnceItsKeyProvesToHaveTheNameStill`.
