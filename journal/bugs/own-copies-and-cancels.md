# Own copies got in the way of cancels

**Fixed.** An independent test of the clients and a review of the design found it.

**How it showed.** A text to a mistyped name could not be cancelled once its own copy had gone to her laptop. Cancelling a post for its first member alone hid the whole post from her laptop.

**Cause.** An own copy counted as the message's having left, and those of a post hung on its first message.

**Fix.** `outbox/owncopies.go`. The own copy of a text to an unknown name keeps its place in the queue until the name has been looked up. If nobody has ever had the name, it is dropped, and made again if somebody gets it.
The own copies of a post move on to its next message that is not cancelled.

**What lost.** The first try made no own copy until the recipient had a usable card. It failed 16 of 200 seeds of `Households`: her laptop got her texts to different people out of order, and never saw one that waited for somebody's new phone.
The second (df9bbce2) let the own copy go, and sent a notice after a cancel, at which the laptop dropped it. That passed the storm and both scripts. But `load-and-check-5` rightly reported 11 cancelled messages that had arrived.

**Cost.** Her own copies wait for one look-up behind a text to a new name. One that is made again is marked `order_unknown`. In a camp the own copy does not wait, and the text can then no longer be cancelled.

**Tests.** `TestATextToNobodyCanBeCancelledAndIsNeverOnHerLaptop`, `TestHerLaptopGetsATextOnceSomebodyHasItsName`, `TestHerLaptopShowsAPostUnlessAllOfItIsCancelled`.
Scripts: `v5-client-her-laptop-keeps-a-mistyped-text-from-being-cancelled`, `v5-review-cancelling-one-members-post-hides-it-from-her-laptop`.
