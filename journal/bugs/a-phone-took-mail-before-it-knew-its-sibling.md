# A phone took mail before it knew of her new laptop

**Open.** `TestPeopleAreNotSafeWhileAnyOfTheirCallsForHelpStands` failed once: a roll call never reached a laptop that had just been added. It did so again in one of 120 runs of its first steps.

**Cause.** A phone learns of a sibling when that first runs. The roll call reached the phone 5 ms before then, so the phone did not tell the caller that he had left a device out. His message was delivered, so he had no cause to look.
He finds the laptop when either next writes, or in his weekly round, and it then gets all that was written since its card. Nothing is lost, and her phone has the message meanwhile.

**The likely fix.** A device that learns of a sibling tells those whose mail it has taken since that one's card.

**Tests.** That test is about calls for help, so it now waits until the phone knows of the laptop, and checks all that it did before. `TestKnownANewDeviceSoonGetsWhatHerPhoneTookBeforeItKnewOfThatDevice` has the gap itself.
