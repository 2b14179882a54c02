# A relay keeps queues on disk, and answers by day

## The problem

The old store kept a summary of every segment in memory, and the last ack of every pair that had ever written (N4).
[Resting those pairs without pointers](idle-pairs.md) brought 549,000 of them down to 136 MB, but they still grew for as long as
the network lived. With letters there are no segments to summarise: each letter has its own ref of 39 bytes, and its own answer.
The same layout would now have cost an entry in memory for every waiting letter, and one sender's quota has room for three million.

## Options for waiting letters

Only the last was built. The others were turned down on the arithmetic given here.

1. *An entry in memory for each letter.* About 100 bytes each, so 300 MB for one stolen phone's quota at each owner.
2. *One row for each letter, and a summary row for each pair.* Memory is small, but listing a queue reads its letters. Hashing
   one changed queue of 100,000 would read up to 400 MB on the loop.
3. *An index row beside each letter's row.* Memory holds a count for each queue that is not empty, and a cache of its front.
   Starting, listing and comparing read only the index. It takes as many writes as option 2. Chosen.

A new queue has all its entries in the cache, so a message that is delivered at once reads nothing from the store. A test counts that.
A cache that lies idle for ten seconds is dropped.

`BenchmarkStart`, one run each on four cores of a busy machine. The heap includes the store's cache, and 10,000 to 40,000 senders' cards.

| Store | Heap, MB | Start, ms | First comparison, ms |
| --- | ---: | ---: | ---: |
| 549,000 pairs, all delivered | 78 | 384 | 0 |
| The same in the old store, as [measured then](idle-pairs.md) | 136 | 1,718 | 153 |
| 1.2 million letters in 12,000 queues | 62 | 1,581 | 2 |
| 549,000 queues of one letter | 330 | 2,848 | 53 |

So a waiting letter costs no memory, and a pair with waiting mail costs about 460 bytes, where it cost 490.

**Wrong guess.** That a queue's hash could wait until a cellmate asked. That searched the disk once for each queue, and the last
row's comparison took 6,251 ms. Queues are now hashed as the index is loaded.

**What it costs.** `BenchmarkCell` runs three relays with real stores on one loop. Three runs in turn with 2.1.0, on a busy machine:

| | Relay µs a message | Allocations |
| --- | --- | ---: |
| 2.1.0 | 40, 36, 36 | 135 |
| Letters | 56, 52, 55 | 183 |

A message now makes six writes at each owner: two rows that are deleted again, its answer, and its serial. It also needs two more
MACs, for the tags on its answer. The profile is flat, and the largest items are cache misses in maps. Keeping visitors off the heap took the allocations
from 201 to 183, with no change in time that could be measured. The serial's row could be written lazily, for perhaps 4%. We did not,
since a relay that stopped within that second would lose the sign by which a phone finds that it went back.

## Answers

Their keys begin with the day, so the store compacts only today's, owners compare them by day, and a day ends as one range. The price is
that finding an id's answer takes up to 31 reads. Three things keep that off the usual path.

- Memory knows which ids were answered in the last 10 to 20 s. A letter that is newer than that needs no read.
- A letter that is not marked `again` can't have been answered before its date, so only the days since are read.
- A refusal has a key of its own. A name's ledger says whether it has ever refused, and nearly none has.

An answer that must outlive its day moves to day zero, and is looked at again each hour.

## Where the design changed

- **Finding an answer inside a leap.** The design had one row for a mailbox's newest answer. That can't show an answer from an
  earlier leap once the phone has answered past it. A table now has the last answer in each stretch of 4,096 serials. It also tells
  a restored phone's survey which days to read.
- **An ack that does not count deletes nothing in a lost mailbox.** Otherwise a thief and a liar could hide from the replacement
  that its predecessor left mail. Owners do not compare such mailboxes, so they need not agree. The model already deleted only under the present key.
- **A relay that is catching up counts no ack by itself,** since it may have missed the key's end. It [decides once it has caught up](bugs/an-early-ack-never-counted.md).
- **The cap on answers** is 8 million for a name, about the disk of one sender's quota. A count for each sender would have cost a write for
  each answer. So the ledger counts roughly, and past the cap the store reads that name's answers once and cuts the busiest senders down to one level.
- **Two copies.** "Both links answer" needed a question, since what a dead process wrote can arrive long after. `Knock` is that. Until a second link
  answers, mail goes to the newest, so the dead link of a start that a restored phone has forgotten delays nothing.
- **Postponed letters.** Refusals free the room of garbled mail (N5), but a letter of an unknown form waits for good. With 200 of those, each new
  link was pushed all 830 KB again. A queue now remembers that much of it was postponed, and new links then get only notices. Our first fix counted
  only letters that the relay itself had pushed, so a standby that became the lead still pushed them all.
- **A notice lists the starts of chains,** and not only the front of a queue. Otherwise a thief's stuck letters hid saved mail from a phone whose lead was silent.
- **In an overload a notice lists one letter.** Answers are not cumulative, so each ref brought a needless one. On four seeds the flood test's
  cell took 35.6, 32.6, 33.9 and 32.3 s, and then 32.9, 31.7, 32.9 and 31.0. A standby that waits 2 s and not 0.5 gained more on three seeds, and failed on the fourth.
- **A void letter is listed as earlier mail,** as before, since its card may yet be adopted.

## What a second reading found

Each has a test that fails without its fix.

| Fault | Fix |
| --- | --- |
| A new owner cleared a leap while it was still copying answers. If all three were new, the phone forgot the leap and never learned that it had gone back. | It clears none until it has copied the offers of both cellmates and of two relays of every other cell. Relays now send an empty offer too. Waiting a fixed time was simpler, but is wrong when the former cell is cut off. |
| 24 large letters of an unknown form held a name's saved mail for minutes. | The phone passes those over at once, since no wait brings a new version. It also no longer asks a standby ever more slowly while each request brings a letter. |
| 2,048 such letters filled the phone's queue, and the saved mail behind them was shed each time that it came. With 3,000 it passed by luck. | Letters that may wait for good are let go first. |
| One such letter with a late date put all the name's mail on the shelf, its replacement's too, which then had only a notice every ten minutes. | Each key has its own shelf. |
| Past the bound on postponed letters, the rest stayed in the window and stopped every other name's mail. | They go on the shelf. |
| A stolen key's flood of answers with high serials made owners drop all its replacement's. | The cap's floors are by key. |
| Past the bound on awaited names, a name was denied and not remembered, so its device asked again only hours later. | The link with the longest list is closed, and its device asks again. |
| A question that found no room for its survey got no reply, so a restored phone counted the owner as away. | The reply waits a second for the survey, and then goes without it. |
| A changed queue was hashed in one turn: 130 ms at the limit. | 2,048 letters a turn. Until it is done the queue differs from every other relay's. |
| A merge could put a claim into a mailbox that only the other store had handed off. | A claim brings its mailbox back into custody, as a letter does. |

## What is left

- A thief can put a quota's worth of letters that wait for good before the saved mail of its own key. If the saved letters are postponed and their link
  then breaks, they share the thief's shelf, and come only by notices, one for each round. Pushing by arrival, and not by date, would end that.
- While a whole other cell is silent, an owner that has started or taken a roster clears no leaps, so a `Hello` may carry up to eight.
- Relays forget two copies of a device an hour after both last answered, or when they restart.
