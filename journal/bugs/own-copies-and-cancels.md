# Own copies got in the way of cancels

**Fixed.** An independent test of the clients and a review of the design found it.

**How it showed.** A text to a mistyped name could not be cancelled once its own copy had gone to her laptop. Cancelling a post for its first member alone hid the whole post from her laptop.

**Cause.** An own copy counted as the message's having left, and those of a post hung on its first message.

**Fix.** `outbox/owncopies.go`. A message that has no device to go to can be cancelled, and her other devices get a `Retracted` notice. The own copies of a post move on to its next message that is not cancelled.

**What lost.** The first try made no own copy until the recipient had a card. It passed both scripts, and failed 16 of 200 seeds of `Households`:
her laptop then got her texts to different people out of order, and never saw one that waited for somebody's new phone. Holding the copy in its queue would have stopped all her later ones behind a typo.

**Cost.** A laptop on 5.0.0 goes on showing the cancelled text. So does any on which more messages have followed in that conversation than a quote looks back over.

**Tests.** `TestATextToNobodyCanBeCancelledAndThenLeavesHerLaptop`, `TestHerLaptopShowsAPostUnlessAllOfItIsCancelled`.
Scripts: `v5-client-her-laptop-keeps-a-mistyped-text-from-being-cancelled`, `v5-review-cancelling-one-members-post-hides-it-from-her-laptop`.
