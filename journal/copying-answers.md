# Handing on letters and answers

## The problem

An ack used to cover a segment, and a round carried each pair's last. Now each message has an answer of its own, which
every owner keeps for 30 days: 4.5 million in a cell that takes 150,000 messages a day. A replacement needs them all, or a restored
phone is sent its mail again. Yet the cell must be safe to burn again within 10 s, and live mail must not wait.

## Letters

The rounds stayed as they were, with queues and refs in the place of segments and numbers. Three things became simpler.

- **A shown answer confirms its letter, true or not.** The old rule took only an ack that the peer could prove. But a liar can as well say
  that it holds the letter, so that rule kept nothing safe. With answers taken on their tags it would have done harm: a phone that
  tagged a false signature could keep its cell unsettled. The letter is still deleted only on a true signature.
- **The list of changes holds queues, and a queue leaves it when it empties.** Delivered mail costs a round nothing.
- **A round does not wait until a letter is a second old,** as the design had it. It takes only what still waits after up to 10 s, and
  `TestDeliveredMailCostsARoundNothing` passes as it did. The wait would have been one more state.

A parcel brings the cards of all who signed in it, recipients too. A new cell may not have those records yet, and would otherwise have to put the mail off.

## Answers

The design compared "answers over a minute old, by day and bucket", and copied a bucket unchecked where both cellmates gave one hash.
These options were reasoned through. Only the last was built.

| Option | Why not |
| --- | --- |
| A cut-off at one minute | An answer has a day and no time, so each row would need its arrival. Relays' clocks differ, so at a high rate many rows lie between their cut-offs, and each spoils a bucket. |
| Whole buckets, pushed by the giver | The receiver can skip signatures only if the other cellmate's digest came first. A busy mailbox's bucket does not fit in a frame, and one missing ack sends all of it. |
| Checking every signature | It is the simplest. At 450,000 acks it took three times as long (see "alone" below), on a relay that has just begun to serve. |
| **Pages, pulled by the receiver** | Chosen. |

The giver sends a digest for each shard, which is a day and a 64th of the names. The receiver walks a shard that differs with the digest of
its own next page, and gets that page only if it differs. So one missing ack among 6,000 costs a page or two, and no cut-off is needed.
If the giver is a cellmate, it then asks the other whether it has the same page. That second word is waited for 250 ms and no more, or a liar that
answered slowly could make copying slower than checking. The same code serves a cellmate, a former owner and a retired cell.

A liar can offer pages without end. So sources are copied side by side, and a page that brings nothing is followed by a rest.
A first version hashed today's shards whenever anyone asked, which a liar could have repeated for half of the loop's time. A shard that live mail
keeps changing is now never hashed, and the comparison every ten minutes leaves it until it is quiet or the day is over.

**A wrong guess that could lose mail.** At first the second word could come from any two relays of one cell, so that moved mailboxes were copied quickly too.
But an unchecked ack deletes a letter. So two relays of a captured cell could delete other cells' mail, whose ids they see as its entry relays. And a cell that is
replaced whole keeps its name, so one liar in the old three and one in the new passed for two of one cell. Now only both cellmates are believed, and answers
from other cells have their signatures checked, as in "alone" below. For counting an ack, a replaced cell is now another than its successor.

## Measured

`BenchmarkBurn` runs four relays with real stores and TLS in one process, on four cores, with recipients drawn by Zipf's law. It fails unless the
replacement counts every ack. The machine was badly overloaded (a load of 50 to 330), so the times to copy are upper bounds. Each figure is one run.

| Acks | Cellmates | Safe to burn | All copied | Longest wait for the loop |
| ---: | --- | ---: | ---: | ---: |
| 450,000 | warm: their digests are at hand | 2.1 s | 5.0 s | 12 ms |
| 450,000 | cold: they have just started | 2.2 s | 6.7 s | 13 ms |
| 450,000 | alone: one has no acks, so all signatures are checked | 2.1 s | 14.8 s | 23 ms |
| 4,500,000 | warm | 2.2 s | 72 s | 40 ms |
| 4,500,000 | cold | 2.6 s | 97 s | 59 ms |

"Safe to burn" is almost all the 2 s for which a relay waits for its answers to be copied. It does not mean that they have been. At first two more burns
within that minute could lose acks. The verdict now [waits until two owners have them](bugs/safe-burns-could-lose-acks.md). These figures are from before that.

The guess was that hashing and the network would set the pace. They do not: the replacement's loop does, at about 12 µs an answer. About half of that
is reads of its store, for an earlier copy of the answer and for its stretch of serials. An eighth was reading the clock, which has since been
taken out. The bytes, about 500 MB, would take 4 s at 1 Gbit/s. Loading pages as sorted tables would come near that, but needs a second way to write
the mailbox's rows. It was not built, since no verdict waits for the copy.

## Not measured

Copying beside live mail, and between distant relays. Eight pages are in flight from each cellmate, and each takes two round trips.
