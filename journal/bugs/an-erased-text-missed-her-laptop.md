# A text that was erased before its check missed her laptop

**Who found it.** `load-and-check-5`, once in 1,402 messages.

**How it showed.** He deleted a text, or its timer ran out, before the relays had said which devices she has. Her new laptop got nothing, and nobody was told. The text could still be called `saved`.

**Cause.** A device that was found late was given only what could be copied, and the rest was passed over in silence.

**Fix.** A deletion gives the check three seconds and eight round trips, counted from the writing or from the first link. A timer never waits, nor does a device with no link.
A device that is found after the erasure gets a copy that is blank from the start. So it names a gap, and a message that is still on its way shows as `abandoned`.

To keep the text until the check was rejected. In a camp that can take weeks, and a seized phone would give it away.

**Cost.** A deletion in a text's first moments takes a round trip or two. If the lead has left the outbox, a row with its position stays until the check. A full disk skips that row, and so the gap.

**Tests.** `TestATextThatIsErasedBeforeItsCheckReachesHerLaptop` and `TestHerLaptopNamesAGapForATextThatWasErasedWhileNoRelayWouldCheckIt`.
