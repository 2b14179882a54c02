# Three cells keep a first card, and every relay keeps every end

**Problem.** Every relay held every card. With a million, a replacement waited 41 s before it was ready, and a relay spent 420 MB on
them. A desk uploaded each card to all 300 relays, which is 42 GB. Comparing sent whole buckets again, so publishing 141 MB of cards made
each relay receive 1.15 GB.

## What rested on every relay having every card

| What | Now |
| --- | --- |
| A stolen phone is refused everywhere. | Unchanged. A name with anything but first cards for one key is not *plain*, and every relay has its records. The rule of [witnesses](witnesses.md) covers just those. |
| A cell that is lost whole gets its names back. Otherwise it would deny them, and a revocation would miss the key. | The two cells that are next in the name's rendezvous order keep its card too. |
| A seized cell can deny its names, or hide a card from a desk. | It could before, since a desk reads only the owners. But a sender elsewhere now needs those owners for a first look-up. |
| Mailboxes move to relays that have the cards. | A retired cell's names move to their next keeper. For the rest, see the next section. |
| Waiting mail is handed on with its sender's card. | Unchanged: it always carried its own. |
| Mail under a void card is delivered after `adopt`. A device that was told "no such name" hears of the enrolment. | The relay asks the name's owners, which send the card when there is one (`cards/wants.go`). |
| A card that a thief uses anywhere reaches the desk's lists. | A relay shows the owners each card that it caches. We missed this at first, and found it by reading, not by a seed. |
| A stolen enroller cannot fill a relay. | The cache has 65,536 names of at most 1 KiB. Anything else is charged to the enroller's share, as before. |
| `devices`, `leavers` and `adopt` | They always read the owners. What is left to adopt is now summed over the cells. |
| Quotas are divided by the number of names. | A relay scales up the number that it keeps. |

## When a relay may say that a name has no card

Delivery needs no first card, because a device shows its own. So a new relay delivers once it has the ends, and answers desks once it is *stocked*.
Two relays of its own cell can stock it. Other cells each have only a part, so they count once all but two have been heard: one of each
name's three keepers is then among them. If three cells are lost together, nobody can tell what is missing. They deliver, and wait for
`republish --last-desk` before they enrol or deny anybody. A `revoke` meanwhile ends the keys that its desk knows, fails, and keeps a note.
That is the price: before, any one surviving cell would have done. Up to three cells, each still keeps everything.

| Option | Why not |
| --- | --- |
| The home cell alone | One seized cell takes its absent devices' cards with it. |
| Two keepers | A lost cell must then hear from every other, so one cell that is down blocks it. |
| Every card on every disk, and few in memory | Nothing changes in the rules, but a replacement still checks a million signatures before a desk can use it. |
| Delete a card once its cell is no keeper | It needs custody, as mail does. A cell keeps such cards for good: by arithmetic 135,000 in the oldest, after growing from 3 cells to 100. |
| A hash tree for each pair of cells | 16 MB of trees. A list that only grows, and a place in it for each link, sends 16 bytes a card once. |
| Keep an ended key's first card at home too | It would halve the ends. But a replaced phone's saved mail could then not be proved after its enroller is dropped. |

None of these was built. Ends are still compared by the hash tree, and a bucket that differs is now listed, not sent.

## What the seeds found

`TestKeepers` adds, retires, replaces and destroys several cells at once, beside relays that hide cards.

- Retired relays were called safe to destroy while one cell still waited for them, and it then waited for ever. It now also takes the seated cells' word.
- The first mend for that went through the rule for a network's start, so any original relay passed on one cellmate's word: 3 of 100 seeds.
- One failure was the check's. It compared a relay's memory with its unsynced disk, and now asks as a desk does.

## Figures

`-bench SectorReplacement` in `./bench` gives one real cell all that it holds among 100 cells and a million names, and burns a relay. The other
cells are down. Its four relays shared four or eight cores of a machine that was overloaded several times over.

| Revoked names | Delivers after | Has all its cards after | Live heap of the whole relay | Disk |
| --- | ---: | ---: | ---: | ---: |
| none, four runs | 0.17 to 0.33 s | 1.3 to 3.3 s | 18 to 30 MB | 5.7 MB |
| 50,000, two runs | 5.1 s | 6.7 to 6.9 s | 51 to 54 MB | 23 MB |
| 100,000, one run | 5.0 s | 6.0 s | 53 MB | 40 MB |

The heap is a difference within one process, and good to about 20 MB. The benchmark's cards share a key, which the disk may compress.
**The wait still grows with the ends,** which are never forgotten, and reaches the target of 5 s somewhere from 50,000 on. Sending first cards
between the rounds, and not beside them, took the first row from 0.9 s to 0.3 s. Together with checking ends on two cores it took the second
from 5.7 or 6.9 s to 5.1 s; those two were not timed apart.

## Counts for the operator

A census fetched three rows for each name. Now each relay counts its own cell, in 0.2 to 0.7 s for 10,000 devices, and the operator takes the second
highest of a cell's three figures. A liar cannot move that beyond an honest relay's. It is one honest relay's count, where the list gives each device
that any two have seen, so the two can differ a little. Up to 50,000 devices the console still fetches every name, because only then can it show people
as they were last known while their cell is down. `status` read the whole ledger to find its revocations, so the ledger now has an index of them.
`leavers`, `republish` and `adopt` still read every name: see [the times](../docs/command-times.md).

## Earlier: making a card cheap

| On one core of a busy machine | Before | After |
| --- | ---: | ---: |
| Checking a card, alone and then in batches | 57 µs | 26 µs |
| Memory for a card, parsed and then kept as its bytes | 305 B | 167 B |
| One collection of a heap of 500,000 | 316 ms | 112 ms |

Storing cards unchecked would let one liar fill every relay, and taking unchecked what both cellmates hold would let two plant a
revocation. The first card of a frame is checked alone, or a stranger could buy a whole batch with a frame of forgeries.
