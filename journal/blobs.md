# A photo travels beside the letters, once

**Problem.** A large body was cut into letters and sealed for each recipient. A 150 kB photo to 12 people sent 13 copies up a
256 kbit/s link, in 64 s. A text to the same person waited behind it, since a stream is in order. 8 MiB to 32 names took
830 MiB of heap and 386 MiB of disk.

| Option | |
| --- | --- |
| Let texts overtake parts | Breaks order, or needs a second stream for each pair. It still sends a copy for each recipient. |
| A blob that the recipient fetches from the sender's cell | One upload, but "saved" would rest on a cell that the recipient's custody rounds never look at. |
| A blob that the letter's ack frees | The ack must then wait for the blob, and acks are cumulative, so later texts are never "delivered". |
| A blob, and a claim for each recipient with its own receipts and ack | Chosen. The letter's rules do not change at all. |

A model of claims was checked before they were built. It showed that a receipt for a claim must wait for the letter, which
has the key, and that a full quota must lend room to a recipient that is asking.

## Where the code differs from that model

- **A claim is its own signed object**, not a segment of one letter. It is fixed by its terms, so a restored sender makes the same one.
- **The recipient signs the ack.** A token from the letter would be cheaper, but a restored recipient may have lost the letter.
- **The sender stages at home, and owners pull.** The sender need not know how many cells want the blob, or which of nine
  owners is slow. A staged copy promises nothing, so a relay can drop it at any time.
- **A loan covers up to 16 blobs**, if they are no larger together than the largest one. One at a time took half a second a file.

A copy of the model then got all four: a sender that is restored at any moment, an ack that needs its letter counted and
acknowledges that too, stages that need no claim and go at any time, and the wider loan.

| Searched | Result |
| --- | --- |
| All but staging, in 19 worlds of up to 1.3 million states | Every property holds. |
| All four, in 17 of those worlds, of up to 1.6 million states | Every property holds. |
| All four, with three blobs and a full quota | Not finished at 25 million states in one cell. With the sender in a cell of its own, every property holds in 15.5 million, also against a liar that never tires. The wider loan's world was not finished at 40 million. |
| Dropping a stage also drops a blob that a claim names | A saved photo is lost, in 9 steps. |
| A blob that was staged whole is never staged again | It is never saved, in 4 steps. |

The code has neither of those last two faults. The model still leaves out teams, stale rosters, receipt stamps and time.

## Files through a full quota

A test of 45 small files failed on 4 seeds of 24. It now has 150, in one cell and across two, and passes on 40.

| Cause | Cure |
| --- | --- |
| The recipient asked for six blobs at a time, and one that had nothing yet kept its place for 4 s. Owners lend only for what is asked for. | Such a blob makes way at once, and listens. |
| A recipient that had a blob from its stage sent an ack, which owners dropped, since they had refused the claim. They then asked twice a second at most. | They remember what they refuse, and an ack pays for more questions. |
| One loan at a time is four round trips a file. 100 files failed on 8 seeds of 40. | The wider loan, with eight offers on their way. |
| A window that had little to carry shrank to two frames. | It shrinks only for a queue. |
| A relay whose stage was withdrawn seemed silent, not dry, and its grants held the window. | It is dry once another relay has no more either. |

## Shedding

Claims wait in line with letters. For chunks we weighed three rules.

| In an overload | |
| --- | --- |
| Devices stop when two relays send `SlowDown` | Needs no new field, but a large body, and the texts behind it, would stand still for as long as the overload lasts. |
| Relays drop chunks past a ration | Throws away windows that have crossed thin links. |
| Relays take what has come, and answer with the time until the ration is paid off | Chosen. They drop only past 3 s of debt, and a device waits only if two relays ask it to. |

## A chain, not a tree

A Merkle tree allows any order, and costs up to 17 hashes for a frame of a large file. A thin link needs frames of one or two
KiB, and reads from the front anyway. A chain from the last chunk to the first costs one hash a frame, and resuming needs one
link. The sender pays with a second pass over the file.

## One mechanism

A body over 4 KiB is a blob that the recipient fetches before it acknowledges the letter. So it arrives whole and in order, as
before, and a list gets one upload. A device keeps a blob as rows of 256 KiB, which the store already encrypts, erases and backs up.

## What the random scenarios found

| Wrong guess | Cure |
| --- | --- |
| An owner can always show that a claim's letter was acknowledged. | Owners trim old acks. The sender moves the claim to a later one. |
| A refused claim has not been fetched. | It may have been, so a refusal makes the owner ask the recipient. |
| A claim's id can leave out some of its terms. | Two claims shared one. The id is now a hash of all of them. |

## Details that `docs/protocol.md` gave until 5.0.0

An owner that lacks a blob says whether it expects it from its disk or another relay (`Mending`), and whether a claim awaits its upload (`Claimed`). A file shows as `lost` after 72 h,
or 30 days if its text came from nearby, and only once two owners say neither.

A claim moves, or is set aside, with its mailbox. An owner without room tells the recipient, and lends room for 100 MiB while it asks.
A replacement phone takes a message for a repeat only if two owners count one predecessor's acks of the message and of all its claims.
