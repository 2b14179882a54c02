# A relay starts from a summary of each queue

**Problem.** A start read every row of the index: 16.6 s for 10 million letters in 500,000 queues. The relay serves nobody meanwhile.

**The limit.** Memory needs each queue's sizes and digest. That is 500,000 rows of about 110 bytes, and the senders' 40,000 cards.
At about 1 µs for a row and 10 for a card, it is 0.9 s on one core.

The digest must be stored too. Without it the start would only seem quick: a relay is ready once a cellmate has compared all its
mail, and that would read the whole index after all.

| Option | |
| --- | --- |
| Read the index faster, on two cores | It is 1.1 GB, so at best 3 s with a warm page cache. Not built. |
| Summaries for idle queues, and skip their rows | A block of the index holds 70 rows, so queues of 20 would still have every block read. Not built. |
| Write the summary with every letter, with the hash's inner state | Always exact, and no reading later. But each letter for an absent device then costs a third row and a read. Not built. |
| **A mark while a queue changes, and a summary once it has rested for 3 s** | Chosen. A start reads the index of marked queues only. |

A queue that is appended to after its rest is hashed again from its start. That work is paced to about a tenth of the loop, so a relay with
many long, busy queues has more marks, and starts more slowly. Storing the hash's inner state in the summary would end that.

**The check.** A summary is written in the same commit as the rows that it describes, and Pebble checks both. So only a bug, or a program
that changes the index alone, can make one wrong. Store format 3 keeps 4.0.0 out, and a merge or a conversion marks the queues that it
touches. All the same, each start reads the whole index in the background. A queue that differs is counted afresh and offered again, and
the log says so. **Until that reading ends the relay is not settled,** since a wrong summary could hide mail from a hand-over.
The simulation fails if any relay has had to mend a summary.

A store of 4.0.0 has no summaries, so its first start takes as long as before.

The figures are in [the relay's speed](relay-speed.md).
