# A nearby ack in a pouch is forgotten

**Who found it.** An independent test of the fixes to mail.

**Promise.** BAK-4 and MSG-7: a restored device names each gap, or says that there may be one.

**How it shows.** A phone takes an order from nearby, and its stick is posted while the cell's disks are full. It later connects to the sound cell, and is then restored from an earlier backup.
The sender has stayed in the camp. The phone lacks the order, and reports no gap.

**Cause.** `ReportedByPouch` [asks for proof only of marks](a-cancel-in-a-pouch-is-forgotten.md). But no owner has the letter of nearby mail, and its sender may never reach them.

**Script.** `cases/bug-ways-a-nearby-ack-in-a-pouch-is-forgotten`.

Open, with `TestKnownANearbyAckThatFullRelaysRefusedIsGivenAgain`. No fix has been tried. Asking about every ack could overfill a reply, and unconfirmed acks would then keep later ones out of each pouch.
A field in the reply that says that all were stored would not.
