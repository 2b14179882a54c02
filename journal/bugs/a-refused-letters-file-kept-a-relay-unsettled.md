# A removed relay never settled, because a letter with a file had been refused

**Found** by `Random` 12000452, just after forward secrecy was turned on. That makes refusals common: a phone whose store is emptied refuses its protected mail.

**Cause.** A mailbox moved, and its phone refused a letter before one former owner had handed on that letter's claim. The new owners take no claim without
its letter, and would not take the letter. The former owner takes no answers for a mailbox that has moved, so it kept the letter, and offered the claim for good.
It was never called safe to destroy. No mail was lost.

**Fix.** An owner that lacks a claim's letter shows its refusals. The former owner owes it the claim no longer if those name every letter that it has of that message.
A sender that seals again offers the claim again.

**Dropped.** The new owner could simply have called the claim answered. But the former owner may hold a later, sound sealing, whose file would then be left behind.

**Test.** `TestAFormerOwnerSettlesThoughTheLetterOfItsFileHasBeenRefused`.
