# A phone took mail before it knew of her new laptop

**How it showed.** `TestPeopleAreNotSafeWhileAnyOfTheirCallsForHelpStands` failed once: a roll call never reached a laptop that had just been added. It did so again in one of 120 runs of its first steps.

**Cause.** A phone learns of a sibling when that first runs. The roll call reached the phone 5 ms before then, so the phone did not tell the caller that he had left a device out. His message was delivered, so he had no cause to look.
He found the laptop when either next wrote, or in his weekly round. Nothing was lost, and her phone had the message meanwhile.

**Fix.** A device that learns of a sibling sends its hint to those whose last letter is dated since that one's card. The inbox already has that date for each sender, so a text costs nothing more, and a deleted message counts too.
It leaves out those who have sent nothing for the user, or a new seat would cost a letter to everyone who has answered a roll call.

**Not chosen.** Walking the inbox backwards, which misses deleted mail. Having the desk tell her phone, which would need a new kind of record at the relays.

**Tests.** `TestANewDeviceSoonGetsWhatHerPhoneTookBeforeItKnewOfThatDevice`. The first test no longer waits for her phone to know of the laptop.
