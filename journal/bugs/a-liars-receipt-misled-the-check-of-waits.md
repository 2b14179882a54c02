# A liar's receipt misled the check of a message's wait

**Who found it.** The simulation: `Harsh` 42002491 at 93be3169, "called saved before its sender has searched".

**How it showed.** A sender under a thief's roster got three receipts, waited 51 s for silent relays, and said `saved`. That is the rule.

**Cause.** The check was wrong. It counted the wait from when the letter reached a disk. Those relays had given receipts without storing it, and the first stored it 23 s later.

**Fix.** A liar's signed receipt now begins the wait, as an honest relay's sync does (`noteLiarsReceipt` in `testkit/sim`). The 40 s stay. Such letters now also lose the time in which their sender has no link. The product is unchanged.

**Test.** That seed passes at its commit with only this change.
