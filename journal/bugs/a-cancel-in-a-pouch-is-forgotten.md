# A cancel in a pouch is forgotten

**Who found it.** An independent test of the fixes to mail.

**Promise.** A restored device does not send what was cancelled since its backup, if the lost one connected after the cancel (`devices.md`, Backups).

**How it shows.** A phone in a camp cancels an order, and its stick is posted while the cell's disks are full. Later the phone connects to the sound cell, and sends a correction.
Its backup is restored, and the cancelled order arrives behind the correction.

**Cause.** It is [the same mistake as on a link](a-cancel-is-forgotten-before-relays-store-it.md). `takeForInbox` forgets every answer of a pouch once two owners have replied, though they may have refused those answers.
By reading, the acks of nearby mail go the same way.

**Script.** `cases/bug-ways-a-cancel-in-a-pouch-is-forgotten`.

**Fix.** A pouch asks about its marks, and each is forgotten only once two replies show it. [So is every other answer](a-nearby-ack-in-a-pouch-is-forgotten.md).

**Test.** `TestACancelGoesInEachPouchUntilTwoRelaysHaveIt`.
