# `send` once queued mail for an unknown name

K82. Seen once by the project's own tests, at a load of 370.

No fault was found on reading the path again. `send` refuses a name only on the relays' word, and waits a few seconds for that. Without it the message
is queued, as the manual says, and can be cancelled. Refusing on silence would turn away good mail on a bad link, so nothing was changed.

**Test.** `TestMailThatIsQueuedBeforeRelaysAnswerArrivesOrSaysWhyNot` brings the case about, with relays that answer no look-up. A good name and a mistyped one are then alike, and both are queued. Once relays answer, one is delivered and the other says why it waits.
