# A running copy's repeated ack hid a gap

**Who found it.** A reading of the fix for [a repeated ack](a-repeated-ack-hides-a-gap.md). The test below confirmed it.

**How it showed.** Two copies of a folder ran. One took a message, then acknowledged an older one again, and stopped. The other reported no gap.

**Cause.** The survey that follows a copy's end did not look behind the last ack that owners list.

**A first fix.** It looked behind the acks above this store's last serial, and those of this run's first leap [if it had taken no mail](a-copy-that-took-nothing-leaves-a-gap.md).
A repeat still hid the gap once the two copies had leapt over each other. Looking behind all acks gave false gaps, since this store's own passed for the copy's.

**Fix.** A store keeps the last 16 stretches of serials that it has leapt over (`serials.unused`). Every ack inside one is another store's. Once a copy has gone, each stretch that ended at most a day
before the copy was seen has a survey of its own, which looks behind every ack. While a copy runs no stretch is dropped: the two with the fewest serials between them are joined.

**Cost.** Up to 16 more rounds after a copy has gone, besides eight behind repeats, and up to 16 stored ranges. Joined stretches can give a needless `unsure` gap.
The gap of a restore can be reported a second time, if a copy runs within a day of it. A plain restore asks nothing more.

**Not covered.** A snapshot of a running machine shares this store's serials until one of the two leaps. Among those serials only each name's last ack is seen, as before. No test has shown a gap hidden there.

**Tests.** `TestACopysAckOfARepeatHidesNoGap`, `TestACopysAckOfARepeatHidesNoGapFromOneThatHasTakenMail` and `TestNoUnusedSerialIsForgottenWhileATwinRuns`.
