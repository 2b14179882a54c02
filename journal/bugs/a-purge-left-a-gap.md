# A purge that stopped halfway left a gap

A relay that is short of room deletes mail that it has set aside, 1,024 letters a turn, and stops once it has room. If the mailbox then came back, as after a stolen root,
the letters that were left followed one that was gone, so no phone or cellmate would take them. Their claims had gone in the first turn too.

**Cause.** The purge went from the front of a queue, since the store can only be read forwards.

**Fix.** It marks its way to the end, and deletes from there. Claims go after the last letter.

**Test.** `TestAPurgeThatStopsHalfwayLeavesNoGap`, which found 2,058 letters behind a gap.
