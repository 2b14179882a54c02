# A slow clock after a restore marks mail late (open)

Covers wrong-slow-clock-marks-all-mail-late.

**Who found it.** An independent load check with wrong clocks.

**How it shows.** A sender is restored on a phone whose clock is three minutes slow. Its messages arrive in order, and are marked `late` until that clock passes the lost phone's last start.

**Cause.** The recipient orders two chains of one key by their senders' clocks. It has nothing else: an earlier restore's message that was held up looks just the same.

**Why it is open.** These were weighed on paper, and none was built.

- Never to mark the first message after a restore would hide mail that really is late, which is the worse mistake.
- To date mail by the relays' time would mend a slow clock. But that time follows a roster's date, so one roster from the future would misdate every device's mail.
- The number of the sender's stamp would order the chains without a clock, but only once the sender has heard of its restore. It needs a new field in each chain's first letter.

**Test.** `TestKnownMailInOrderIsNotLateAfterARestoreWithASlowClock`.
