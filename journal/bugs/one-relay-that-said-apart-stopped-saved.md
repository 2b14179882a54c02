# One relay that said it was apart stopped `saved`

**Found by** an independent attack on [the fix for a cell that is cut off](a-cut-off-cell-hid-her-new-laptop.md).

**How it showed.** A sender's lead marked its own answers about devices as apart, and passed each back with one honest answer. None of her texts was ever saved.

**Cause.** A question ended with its first two answers, and counted as apart if either was. The next went through the same relay, so the third was never heard.

**Fix.** Two answers settle a question only if they agree on being apart. Otherwise it is asked again through another relay. A mixed pair cannot count as heard either, since the liar may be the one who says that it is not apart.

**Cost.** Beside such a liar, a question takes its copy's delay, or one retry timeout.

**Tests.** `TestOneRelayThatSaysItIsApartCannotStopSaved`, and `cases/bug-core-one-relay-that-says-apart-stops-saved`.

**Also found.** The ration of [questions that stand in for receipts](../spared-frames.md) made one text in three wait a second for `saved`, beside an owner of 5.0.0.
It now holds only while a question is unanswered or the lead is overloaded (`TestTextsThatEachNeedAQuestionAreSavedWithoutAPause`).
