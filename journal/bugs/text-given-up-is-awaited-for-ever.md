# A text that was given up is still awaited

**Who found it.** An independent test of the clients.

**How it shows.** After one `cancel --give-up`, a recipient in a camp warns after every trip that a long text is coming in parts and that later mail waits for it. Neither is so. The relays count it as queued, also four days later. On a replacement phone, `recover` exits with 1 and asks for another backup.

**Cause.** Only the sender knows of the give-up (`outbox/cancel.go`, `GiveUp`). The letter stays at the relays with no answer.

**Script.** `cases/bug-client-text-given-up-is-awaited-for-ever`.

**Fix.** The sender says so in a hidden message, which takes every way that mail takes. The recipient refuses the letter once all three owners also say that they lack the body,
on a link or in their replies to a pouch (`inbox/givenup.go`). So a thief of the sender's key recalls nothing that was saved. A notice serves once, so a restored sender can still send the text.
The warning leaves out a text that later mail has passed. `recover` passes over a text whose notice it has seen. It counts any other that the relays lack as `incomplete`, and asks for no backup.

**Not chosen.** An ack would delete the letter at once, but a restored sender would read it as `delivered`. Two owners' word is too little, since one may lie and the other lag.

**Cost.** One short message for each give-up, and two trips in a camp. Beside a relay or a recipient of 3.0.0, or with an owner down, the letter stays queued as before.
So does that of a text whose sender was lost half way, since nobody can say that it will not come.

**Tests.** `TestRelaysStopCountingATextThatWasGivenUp` and `TestACampStopsAwaitingTextsThatWereGivenUp`. `TestGivingUpRecallsNoTextThatTheRelaysHave` holds the guard, and `TestJourneys` now gives texts up.
