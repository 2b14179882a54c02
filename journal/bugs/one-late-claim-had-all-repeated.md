# One claim that was answered late had all the others offered again

**How it showed.** A text of 3,000 bytes to a team of 1,000 cost 483 kB on most seeds, and 502 to 538 kB on some.

**Cause.** A claim waits while earlier claims' answers are still coming, unless a later one has been answered. An answer that came just after
its claim's repeat was dated by that repeat. Every open claim then seemed overtaken and was repeated, and each of those did the same to the rest.

**Fix.** Only a claim that was offered once can overtake another, as in Karn's rule for TCP. Nine seeds take 482 to 484 kB.

**Test.** `TestOneClaimThatIsAnsweredLateHasNoOtherOfferedAgain`.
