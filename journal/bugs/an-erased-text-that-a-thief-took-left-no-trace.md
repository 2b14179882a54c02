# An erased text that only a thief took left no trace

Row K7.

**Who found it.** A review of the known bugs, from a limit in the manual. The test below then showed it.

**How it showed.** A text was delivered nearby, or past a cell that was down, and its sender deleted it or let it expire. That phone proved stolen. The next phone had no gap, and the sender was told nothing.

**Cause.** Deleting also dropped the row by which the sender awaits the owners' word on that ack.

**Fix.** The text, its keys and its files go at once, as before. A blank row stays, unlisted, until two owners count the ack. If the key ends first, the message is given up like any erased one: its sender sees `abandoned`, and the next phone a gap.
The sender now also hands that ack to the owners, so a restored phone learns of its gap.

**Cost.** Until then a seized phone shows that it wrote to that name, when, and how much.

**Test.** `TestBothEndsAreToldOfAnErasedTextThatOnlyAStolenPhoneTookNearby`.
