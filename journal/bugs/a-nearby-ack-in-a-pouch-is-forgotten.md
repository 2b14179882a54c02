# A nearby ack in a pouch is forgotten

**Who found it.** An independent test of the fixes to mail.

**Promise.** BAK-4 and MSG-7: a restored device names each gap, or says that there may be one.

**How it shows.** A phone takes an order from nearby, and its stick is posted while the cell's disks are full. It later connects to the sound cell, and is then restored from an earlier backup.
The sender has stayed in the camp. The phone lacks the order, and reports no gap.

**Cause.** `ReportedByPouch` [asked for proof only of marks](a-cancel-in-a-pouch-is-forgotten.md). But no owner has the letter of nearby mail, and its sender may never reach them.

**Script.** `cases/bug-ways-a-nearby-ack-in-a-pouch-is-forgotten`.

**Fix.** A pouch follows each 16 answers with questions about them, and an answer is forgotten only once two replies show it. That is the rule on a link too. Relays of 3.0.0 answer such questions.
An answer goes in only together with its question, so a full pouch still confirms its first ones, and makes room for the rest.

**Test.** `TestANearbyAckThatFullRelaysRefusedIsGivenAgain`.

**Cost.** About 130 bytes of each reply for each answer. A relay listens to a pouch that has answers for the whole 10 s.

**Not chosen.** A field in the reply that says that all were stored. Relays of 3.0.0 would never set it, so beside two of those a device would forget no ack, and its pouches would fill.
