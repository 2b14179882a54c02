# A lender counts what its carrier would bill

**Problem.** The owner of a satellite link agrees to a daily cap. It must hold within 5%, across crashes, on a link that twenty borrowers keep full.

`TestCampBorrowsAnUplink` has twenty borrowers on 256 kbit/s and 600 ms, with a cap of 5 MB. They send texts, take a burn, lose the lender to a kill, and then send or fetch more than their shares.
The figures are the IP bytes at the lender's interface, which include its own few tens of kilobytes.

| What is counted | Bytes that passed, in each run | Against the cap |
| --- | --- | --- |
| The data, and an estimate of 92 bytes a packet for headers and acks | 5.74 MB | +15% |
| The higher of that and the system's count for the socket | 5.14, 5.15, 5.22 MB | +2.9 to +4.5% |
| **The same, counted again each second, with a deposit of 1,500 bytes for each open link** | 4.92, 4.94, 4.95, 4.96, 4.96 MB | −1.7 to −0.8% |

The last two changes were not measured apart.

**A wrong guess.** We took the headers to be all that a gate cannot see. A capture showed that 11% of the data that went up was repeated, because sixty connections shared one queue.
The deposit stands for what relays have already sent when a link is cut off.

**One borrower still ended up to 24 kB over her share** of 250 kB, in 3 of 8 runs. A log of every charge, with the socket's counters, showed single steps of up to 32 kB, of two kinds.
Packets that came behind a lost one counted only when that had come. And a link that had been still for one second was no longer counted again, while the system went on repeating its window.
Now the early packets count as they come, and a link is counted ten times a second until 30 s after its last full packet. The two changes were not measured apart.

**Without the system's count,** as on Windows, a sixth is added to the estimate. Tried on Linux with the count turned off, the cap then errs on the lender's side.

**Crashes.** The store is told of 1% of the cap before that is used, and a clean stop gives the rest back. Saving on a timer would let a fast link pass the whole cap between two saves.

**Shares** are the cap divided by the number of today's borrowers. A fixed 1/32 would waste most of the cap in a small camp. Someone who comes late may find the cap used up.

**A loan lasts as long as the members' link that carried it.** So a revocation or a new camp code ends it, with no rule of its own. The price is one quiet local link from each member to each lender.
