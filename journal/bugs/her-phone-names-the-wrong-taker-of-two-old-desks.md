# Her phone named the wrong taker of two old desks

**Fixed.** Found by an independent test of the fixes to calls for help (`cases/bug-client-her-phone-names-the-wrong-taker-of-two-old-desks`).

One dispatcher on 5.0.0 took a call over from another. Her upgraded phone kept the first taker and his reply, since such words have no rank and the tie went by name.
Now the later of two words without a rank stands. That goes by the two desks' clocks, so it can be wrong if those differ by more than the time between the takes.

Held by `TestTheLaterOfTwoTakesWithNoRankStands`.
