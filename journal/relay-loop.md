# What a message costs on a relay's loop

## The problem

48,000 messages a second leave a relay's loop 20 µs for each. `BenchmarkCell`, which has no sockets or TLS, took 53 µs of CPU, and about 32 of those in `Relay.Received`.
The hashes and MACs that the promises need are about 3 µs of that. The rest is mostly cache misses and garbage: a message left 24 kB in 188 objects across its three owners.

## What was tried

Each step was added to those above it. There were three runs of 70,000 messages each, in turn, on a very busy machine. Only the whole gain is beyond the noise.

| Step | Relay µs | Bytes | Objects |
| --- | --- | ---: | ---: |
| Before | 49.9, 53.0, 53.4 | 23,800 | 188 |
| Tags are made on the stack, and the cache of keyed HMACs is gone | 45.9, 49.7, 51.4 | 22,500 | 178 |
| A letter is encoded for its hash in a shared buffer | 47.2, 51.1, 52.6 | 20,100 | 174 |
| A feed finds its stream on the queue, and not in a map | 43.6, 46.7, 49.1 | 20,200 | 174 |
| A name's newest serials are a list, and not a map | 44.8, 46.8, 47.1 | 19,700 | 171 |

The first step is undone, since we would rather have the HMAC of the standard library, with keyed hashes [kept for the busiest pairs](hot-path-proofs.md).
By this table that costs a relay 2 to 4 µs a message, which is within the noise, and a cell ten objects.

## What is left

The target is missed, and the profile is flat. Storing a letter and taking its answer are each about 30% of `Received`. None of these was built:

- Each message makes a queue, a share, a stream and two rows, and drops them milliseconds later. Keeping young letters in the log alone would save most of that, but needs a second way to find a letter.
- A letter whose `after` has just been answered reads that answer from the store, which is 3% of a relay with real devices. The set of recent answers cannot stand in as it is: a thief could
  choose an id that collides there, and leave a letter that no cellmate would take.

## An overloaded cell's chunks

`TestAnOverloadedCellRationsChunksAndSaysWhenToReturn` failed on about one seed in 13. In the one that we traced, nearly all senders had chosen the other two relays, so the third had no line and did not ration.
Keeping a debt past the overload (3 of 40 seeds failed), confining senders to one relay each (2 of 40) and adding senders that ignore `SlowDown` (3 of 40) did not cure it. [Two other changes did](bugs/an-overloaded-cell-wasted-chunks.md).

## A second pass

Real devices showed reads of Pebble that `bench/load` did not. Its first letters are now marked `again` too.

| Read | What it had cost | Now |
| --- | --- | --- |
| A first letter waits for a look-up, so it is marked `again`, and each owner searched for its answer under every day. | 3.5% of a relay at 2,000 a second, with one day of answers. By arithmetic, thirty times the reads with a month's. | Its time of writing shows that the recent answers would have it. |
| In a long overload, that time is no longer recent. | 9% of a relay | An overloaded owner goes by the letter's date. A miss costs one more push. |
| An ack that overtook its letter searched for an earlier copy. | Not timed | None is needed for a key's newest serial. We first went by the date beside the ack, which a liar can change. |

For the rest, builds of `BenchmarkCell` shared one core at the same time, on four cores. They then meet the same noise, and their ratio is good to about 2%.

| By itself | CPU | |
| --- | ---: | --- |
| A keyed HMAC lies with its pair, for 2,048 pairs and not 512 | −2% | Kept |
| New letters are listed for cellmates in batches, by when most are delivered | −2.5% | Kept |
| Profile-guided optimization | +4% | It also made 30% more objects. |
| A map of queues in a large mailbox | +1% | |
| A feed's alarm is left set | 0 | |
| A young table starts at the last one's size | 0 | |
| No index rows; no watches at standbys; no set of recent answers | −6%; −6%; −2% | These only bound what better designs could gain. |

All of those together would not make the loop twice as fast. At 19,200 a second it is 80 to 85% busy under real devices. The ramp's next step is 25,600, at which those
devices would need 24 of their 26 cores.
