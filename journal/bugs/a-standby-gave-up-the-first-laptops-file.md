# A standby gave up a file that the first laptop awaited (REC4)

**Who found it.** A checked record of clients' requests. `bug-record-second-laptop-destroys-a-saved-photo` shows it.

**How it showed.** A saved photo was put off. A standby from an older backup ran for 40 s, and the photo was deleted from all three relays.

**Cause.** A store that lacks a message answered "missed" for its files, on the guess that the store which has the message is lost.

**Fix.**

- It gives that answer only when two owners have had 10 s to find a second copy, and none has been seen for a day. One that was seen lately may only be asleep.
- If the first laptop is off for the whole trial, nobody can tell that from a loss. So an owner that shows a device another store's answers, or is greeted by one that knows of its restore, marks that device's open claims. If one of those is then
  missed, the claim ends, and its file is set aside (`relay/claims/missed.go`). The first laptop fetches it when it returns. So it shows a missed file as `lost` only once two owners lack it.

**Cost.** After a restore, the sender of such a file sees `delivered` some seconds later, and beside a copy that is then destroyed, a day later. Relays keep the file for a roster's longest life, unless they need its room.
They do not hand it on, so it lasts only while one of those three relays is still an owner.

**Tried and dropped.** Holding the answer back after every restore. That keeps the claim through any burn, but its sender sees no `delivered` and her quota stays used. The simulation's check of that failed.

**Tests.** `TestACopyGivesUpNoFileThatTheOtherStillAwaits`, and those in `relay/standby_files_test.go`. One of those has taken over the check that the room is given back from `TestARestoredRecipientSaysWhichPhotoItMissed`.
