# A running copy's repeated ack hid a gap

**Who found it.** A reading of the fix for [a repeated ack](a-repeated-ack-hides-a-gap.md). The test below confirmed it.

**How it showed.** Two copies of a folder ran. One took a message, then acknowledged an older one again, and stopped. The other reported no gap.

**Cause.** The survey that follows a copy's end did not look behind the last ack that owners list.

**Fix.** It does so among the serials that this store has skipped since its start, [if it had taken no mail by then](a-copy-that-took-nothing-leaves-a-gap.md), and among those above its last.

**Cost.** Up to eight more rounds on each side.

**What is left.** A repeat still hides the gap if its serial is among those that this store has used since it saw the copy, or is below those and cannot be told from this store's own. `TestKnownACopysAckOfARepeatHidesNoGapFromOneThatHasTakenMail` shows that. Looking behind those acks too was tried, and gave false gaps.

**Test.** `TestACopysAckOfARepeatHidesNoGap`.
