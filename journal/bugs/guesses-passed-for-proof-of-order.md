# Guesses passed for proof of order

**Who found it.** A reading of [the rule of places](../order.md), and its model once that had a sender which never finds out that it went back.

**How it showed.** An order came behind its correction with no mark, in five ways.

| Cause | Fix | Test |
| --- | --- | --- |
| A folder that was put back by hand wrote the correction under a slow clock. The lost store's true time then looked newer. | Every letter says whether its time is a guess. Such a message may have been written at any time until it was shown. | `TestALostStoresOrderIsMarkedBehindAFolderThatWasPutBackByHand` |
| A guess after a name's only known break counted as newer than all other mail. | A guess proves nothing. | The same |
| Any letter that was sealed after the ack of a marked one ended the doubt, however early it was written. | A guess says how many messages awaited their acks at its writing. | `TestOnlyAMessageThatWasWrittenAfterADoubtEndsIt` |
| A standby wrote offline and rebooted. It gave the time of sealing as the relays' time of writing. | That is a guess. | `TestAStandbysOfflineTextIsMarkedThoughItRebootsBeforeItConnects` |
| A letter that was not shown became the tip by its date alone. | It needs the same proof as any other. | `TestAnUnshownLetterLendsNoProofThatItLacks` |

The model also showed that a cancel, or an earlier guess, could raise a time that relays had given. Neither does now (`TestPlaces`). And `Random` 33001891 at 2d9ba1ec got `order_unknown` where `late` was due, since one guess hid all earlier times (`TestAGuessHidesNoSignThatTheRelaysTimeHasGiven`).

**Cost.** A restored or new phone that lacks the time of two home relays gets `order_unknown` at each name to which an earlier store wrote something that it does not know of. That ends with the first message that it writes after an ack from there.
A guessed letter takes up to 3 more bytes, and a correspondent's row about 9.

**A failed attempt.** A field in the label would have been plainer than the low bits of `waited`. But release 3.0.0 hashes unknown fields into a post's id, and the count differs from member to member.
