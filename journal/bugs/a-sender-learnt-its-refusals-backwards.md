# A sender learnt its refusals backwards

Found by `TestABacklogThatItsPhoneCannotOpenComesSoonAndLeavesOneGap`, when an unrelated change moved its draw.

**How it showed.** A restored sender heard only that the 298th of 300 letters was refused. The backlog then took 37 s, at one round trip for each letter.

**Cause.** It sealed that letter again, and the owners answered with the refusal of the one before. Nothing asked about the first.

**Fix.** A letter is refused only in its turn, so a refusal makes the sender ask about all earlier letters, as an ack does. To seal those again unasked would have cost any that were delivered their forward secrecy.

**Cost.** One offer, a timeout after a refusal that leaves earlier letters unanswered.

**Test.** `TestASenderThatMissesItsFirstRefusalsAsksForThem`.
