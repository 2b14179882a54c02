# Long texts in a return

**Problem.** 32,000 devices came back from a blackout with 0.9 to 1.3 GB in 11,000 long texts. A phone on LTE waited 47 to 52 s at the p99 for its mail, the relays' machines moved 19 GB,
and a cell that had just been burned needed 52 to 59 s to be safe. Figures below are from the simulation, in virtual time, unless they say otherwise.

At full size, in one run with the first four sections and much other work, that p99 was 10.6 s, the machines moved 10 GB in and out, and the cell was safe in 3.4 s. That run does not say what each change gained.

## The ration

Once a request had waited 20 ms, a relay allowed its devices 1 MiB a second. Any of sixty entries can report such a wait, and each report counts for a second, up to ten. So in a large network the ration outlasts the load.

| Option | |
| --- | --- |
| Eight times the ration for blobs of up to 1 MiB | 54 texts of 900 kB in a flooded cell took 17.5 s, from 87. But a photo is as small as a text, any phone can have all of it, and idle processors stay idle. |
| Follow how late the relay's own timers are | Not built. A relay whose links are far behind still rings its timers each round. |
| **Follow the echoes to both cellmates** | They meet the processors, links and disks that mail meets. The extra doubles every 50 ms while they are within 10 ms of their quickest, and halves otherwise. 28 MiB from a cell with a reported line and time to spare: under 4 s, where one relay's ration needs 28. With 25 ms of queue it stays at the least. |
| **Bodies first, with 8 MiB a second at least** | The 54 texts took 14 s beside six films, in a cell that short texts keep full. |
| **An allowance for each device** | Only the device says what is a body. It has 2 MiB at once and 32 KiB a second. In 10 s a phone's flood of bodies moved 11.7 MB, and the same as attachments 12.9. |

A relay first timed echoes of its own on each new link, to learn the quickest. The mesh now notes that of the echoes that it sends anyway.

## One source at a time

An owner asked one more relay after each 200 ms without a chunk, and never stopped asking any. But a slow upload stands still at every relay. Now the others only watch, and one that is ahead gets a single run as a trial (`blobstore/rivals.go`).

| 900 kB: times across relays' links, and frames | 8 Mbit/s | 700 kbit/s | 200 kbit/s |
| --- | ---: | ---: | ---: |
| 5.0.0 | 5.0; 465 | 13.8; 3,088 | 16.9; 4,431 |
| Now | 5.0; 485 | 5.0; 1,443 | 5.0; 2,857 |

An entry that is silent, stops, trickles, or lies about what it has adds 0.16 s at most to 1.6 s on LTE. In 5.0.0 one such lie added 0.9 s.

A tester found that a busy watcher excused a frozen source in a refill. That cost 7.7 s on average, and now 5.4, which is about the excuse that a source itself gets.

## Five copies, or three

The sender's other two relays copy the blob as witnesses, and the three owners fetch it. The floor is three.

| Option | |
| --- | --- |
| No witnesses until the link has spent a second on the blob (0fa42a81, removed in a21facdb) | Three copies on LTE, and no quicker. But an entry that kept the blob from the owners added 2 s to 900 kB, where it had added nothing. A calm relay has no use for the saving. |
| **A witness abstains while it is overloaded by its own measure** | Three copies then, and five in calm. It holds for up to 2 MiB, and 10 s of the link. An entry that fails meanwhile costs that much again. |
| Each owner fetches from the sender's relay in its own site | Not built. A roster has no sites, and it would put the witnesses on the way of every blob. |

At first an upload left an entry that asked it to wait, since no second relay said so, and began again: 16.5 MB for 14.7. An abstention now bears the entry out for 8 s, and an upload that wants to leave first has its witnesses catch up.

## Why the burned cell was slow to be safe

The guess was that a relay is not settled without its blobs, and chases a moving target. **That was wrong.** One cellmate settled in 4 s. The counts of the other show a round that took one step every 7 to 13 s for 45 s, with nothing lacking.
Its answers stood behind megabytes of chunks in the two kernels, since a busy relay reads 32 KiB of a link in a round. Receipts stood there too. The bound on a link's backlog saw only what the kernel had not taken.

Each link between relays now has a window for chunks, of 64 KiB at least, which the fetcher's marks open (`blobstore/flow.go`). With relays that read so slowly, a burn among 40 long texts settles in under 10 s, where 5.0.0 took 54.
What "safe" means has not changed. A refill of 1,024 small files over a link of 2 Mbit/s takes 168 s, where it took 151. A second connection for chunks would also have done, but a relay keeps one link from each key.

## The rest of the way

| Change | By itself |
| --- | --- |
| Chunks that were just written go to waiting readers from memory | The 54 texts in a calm cell: 2.5 s to 2.0. Reading and checking them again had been 3% of relays' CPU at full size. |
| Every other turn of a link goes to the blob that is nearest its end | Nothing in that test, where all are as long. Not timed apart. |
| The name of the blobs' folder is synced once | Six file syncs for a text, from nine. Not timed. |
| From 800 kbit/s, frames of up to 50 ms, and a window that doubles while it meets no queue | 900 kB from LTE to LTE: 1.88 s to 1.47, and 657 frames on the two links to 319. Not tried on real TCP. |
| The same doubling on every link | 115 kB at 200 kbit/s and 1 s: 16 s to 12. Not kept, since [real links punished such overshoot](bulk-window.md) and we did not run them. |
| Uploads wait in a heap | The uploader's CPU for 6,000 files: 6.6 s to 0.8 |
| A sender's letters are checked before more are handed on, once a peer has refused one | Real programs, 30,000 false signatures: 6 s to 3, against 1 s with true ones |

The download already overlapped the upload, and a short text to another name never waited for a long one.

## A download on a link that has fallen

These changes moved one seed of `TestABurnReachesAPhoneThatDownloadsOnALinkThatHasFallen` past the minute. About one seed in a hundred had always been late: the budget keeps the old rate for a minute, and each chunk that comes asks for another, behind which the search's datagrams are dropped.

| Option | Late seeds, before and after |
| --- | --- |
| Lower the budget's rates from the chunks' times | 15 and 11 of 1,200 |
| Repeat no unanswered question to a relay (cc0299de, removed in beb6de6a) | 15 and 14 of 1,200 |
| Rest 16 s after each frame once two have crawled, unless the budget knows that the link is thin (6ce3980a, likewise) | 14 and 3 of 1,200; but 3 of 554 and 2 of 515 once the search held chunks back itself |
| Rest whatever the budget knows | 14 and 2 of 1,200, at the price of most of a thin link's downloads |
| **Rest while the budget overrates the link, and shrink the window at the first late frame** | 6 of 283 and 3 of 300, which is too few to prove much. It remains a known issue. |

## What stands in the way

- **A text of 5 kB takes 0.31 s on LTE, and one of 4 kB 0.13.** The recipient must ask for it. And after a rest each link may have only 4 KiB unanswered, because it may have become the thinnest (P3), so each way takes a second round.
- **A false signature is checked singly,** at three times the cost of one in a batch. So that burn takes three times its calm time, not twice.
- **A replaced cell took 15 s when 10,000 returned.** That run had photos, so the same queue may explain it. It has not been run again.
