# Cancelling a recovered caller's reminder kept the stand-down from that person

A lead of an independent test of the fixes to roll calls, shown in the simulation.

**How it showed.** She had the order from the lost laptop. The new one added her, and its user cancelled that message. `close` never told her.

**Cause.** The first question in this store was taken for the first that she was ever sent.

**Fix.** A row that was added to an incomplete table is told of the end all the same.

**Cost.** If she was in fact never asked, the end shows her the start of the cancelled question.

**Test.** `TestACancelledReminderKeepsTheEndFromNobodyWhoMayHaveTheQuestion`.
