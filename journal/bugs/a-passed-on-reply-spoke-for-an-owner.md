# One lying relay could speak for all three owners in a pouch

**How it showed.** In [a review](../review-of-the-new-constructions.md), before any release. A replacement phone acknowledged a saved message without showing it.

**Cause.** A `Reply` has two uses. An owner gives one to its own recipient, and the link proves who spoke. An entry relay also passes on those that other
relays give a sender, which bear a proof instead. The inbox did not tell them apart. On a link it hardly had to, since each owner gets a random question
number that no other relay knows. A pouch took that secret away: all three copies bear the same questions, and a reply also answers unasked, under the number 0.

So any relay that owned a name to which the phone wrote could send back a `Reply` that counted an ack of the stolen former phone. Three honest relays sealed it
into their replies, and the inbox saw three owners agree. The question that follows a device's unreported acks had the same flaw on links, since all owners get one number.

**Fix.** The inbox ignores any `Reply` that has a proof. An entry relay already passed on no other.

**Test.** `TestPouchesTakeNoPassedOnReplyForAnOwnersWord` lost the message. It covers the unasked reply; the two other places that got the rule have no test of their own.
