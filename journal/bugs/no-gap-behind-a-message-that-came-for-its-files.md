# No gap was shown behind a message that came again for its files

**How it showed.** In Harsh 41101204 and Random 41002063 a restored phone reported a gap, and then showed one of the lost messages again, since its photo was still with the owners. The sender's next text came straight behind it.
Other lost texts belonged between the two, and no gap stood there. The gap ahead of the photo was reported, so the user did know that some mail was missing.

**Cause.** A gap is reported again if some of the lost store's mail has been shown since. Only letters that came in their turn counted.

**Fix.** A message that comes again for its files counts too, unless it is marked `late`. If the next letter follows that very message, nothing is missing, and there is no second gap.

**Not chosen.** A gap ahead of each such message that follows a lost one. A phone that gets fifty photos back would show up to fifty gaps.

**Test.** `TestTextsThatAreLostBehindAMessageThatCameAgainLeaveAGapThere`.
