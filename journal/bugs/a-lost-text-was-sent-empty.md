# An unsent message that had lost its text was sent empty

**How it showed.** A kept text of 50 kB lost both its files. After the repair it was listed with no text, and "Try again" delivered an empty message, with a tick.

**Cause.** The text has a row of its own, and a missing row meant a message without text.

**Fix.** The message's row says whether it has a text. One that has lost it says so, and cannot be sent.

**Test.** `TestAnUnsentMessageThatHasLostItsTextIsNotSentEmpty` in `device`.
