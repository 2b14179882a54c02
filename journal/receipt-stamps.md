# Two receipts, with a lost disk between them

**Problem.** Owner A gives a receipt, loses its disk, and is refilled by B and C, who do not have the letter yet. The cell is
called safe to burn. Then the upload reaches B, and the sender counts two receipts for one copy. If B is burned in the next
10 s and the sender is gone, the message is lost. A script needs under 2 s for it, with one link held up. A burn has no such
hole, because B's receipt would name a newer roster than the sender's.

## Options

Only the first and the last were built.

| Option | Why not, or why |
| --- | --- |
| The sender forgets a lone receipt after 5 s | It sees when a receipt arrives, not when it was given. An entry relay holds the first until the second comes, and a lying one can hold it for ever. |
| Compare more often after a restart | Narrows the 10 s, and closes nothing. |
| A relay is not settled until its old receipts have expired | A receipt would have to outlive the slowest link's round trip, and every replacement would settle that much later. |
| One number for the whole cell, raised at each restart | A liar could tell its two cellmates different numbers, and stop their receipts from counting. |
| **A stamp for each pair of owners** | A liar can spoil only its own pairs. No timer is involved. |

Each relay draws a number as it starts, and cellmates exchange theirs before a link's first round. A receipt carries, for each
cellmate, two bytes made of both numbers. If B gave its receipt before it heard A's new number, its first round with A offers the
letter. If it gave it afterwards, the stamps differ and the sender asks again.

A relay that has not met a cellmate since it started gives a stamp that agrees with none.
It first gave one that agreed with any, so that two owners that cannot reach each other could save mail. [That lost some](bugs/an-erased-receipt-still-counts.md).

It costs 8 bytes a message, 1%. We first gave a stamp one byte, thinking the case rare enough. A scripted test met its first
collision within half an hour, when another change shifted the random draws. With two bytes, one restart in 65,535 left a stamp as it was.

A stamp now has 31 bits, for 8 more bytes a message. We looked for an exact one at no cost: a counter for each pair, raised whenever they meet
anew. But one relay may use the new number before the other has stored it, and then lose its disk, and the number comes again for certain. Closing
that takes three messages and two syncs on every link. One in two billion is about the odds that the log's checksum is trusted with.

**A mistake.** At first a relay answered every number with its own. A liar that replayed one to a relay that also took itself for
the callee set off an endless exchange, and some random seeds ran until they had taken gigabytes. It now answers once on a link.

## Details that `docs/protocol.md` gave until 5.0.0

A relay draws an `Incarnation`, a number of 31 bits, as it starts. Its tag for a cellmate is four bytes made from both their
incarnations. Two receipts count together only if their tags for each other
are equal, and not zero. So a receipt from before a relay lost its disk cannot be the first of two. A relay also draws 16 bytes that name its run, and stores
its last 64 tags for each peer with that peer's. It gives a tag that equals none until it has met the cellmate, where 3.0.0 gave zero. It also does so if a tag comes again with another run, until either restarts.
