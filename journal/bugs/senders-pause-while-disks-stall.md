# Busy senders pause while a cell's disks stall together

Open. `TestKnownACellKeepsItsRateWhileItsDisksStallTogether` shows it. It is a cost of [holding acks for the disk](an-ack-reached-its-sender-before-any-disk.md).

**Who found it.** `TestACellKeepsItsRateWhenAllItsSyncsGetSlow`, in which one sync in 32 took up to 3 s by chance.

**How it shows.** At 2,000 texts a second the cell fell up to 2.5 s behind, with 2 seeds of 10. Release 3.0.0 fell 0.2 s behind with all ten. With two disks that stall
all the time, it falls 1.3 s behind with 2 seeds of 16.

**Cause.** A sender's window opens only for two receipts or an ack. Acks used to pass without a disk, and so kept it open.

**Tried.** Having overloaded owners pass acks on too changed nothing. Nor did a larger window, in the test in which all three disks stall and the cell falls 14.8 s behind:

| The least window, which is 8 KiB | Behind |
| --- | ---: |
| What the link carries in 300 ms | 5.7 s |
| 64 KiB | 5.5 s |

The test allows 1 s, and the second also broke four tests of the window's queue. A fix needs a new frame that opens the window and says nothing of delivery.
