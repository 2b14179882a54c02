# A standby gave up a file that the first laptop awaited (REC4)

**Who found it.** A checked record of clients' requests. `bug-record-second-laptop-destroys-a-saved-photo` shows it.

**How it showed.** A saved photo was put off. A standby from an older backup ran beside the first laptop for 40 s, and the photo was deleted from all three relays.

**Cause.** A store that lacks a message answered "missed" for its files, on the guess that the store which has the message is lost.

**Fix.** It gives that answer only when two owners have had 10 s to find a second copy, and none has been seen for a day. One that was seen lately may only be asleep.

**Cost.** After a restore, the sender of such a file sees `delivered` some seconds later. Beside a copy that is then destroyed, she sees it a day later.

**Left.** If the first laptop is off for the whole of the trial, nobody can tell the trial from a restore after a loss, and the file is given up. Keeping it would need relays to
set answered files aside, or would hold `delivered` back after every restore.

**Test.** `TestACopyGivesUpNoFileThatTheOtherStillAwaits`.

**Open.** `TestKnownAStandbyLeavesTheFileOfALaptopThatIsOff` shows what is left.
