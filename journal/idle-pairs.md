# Idle pairs rest in memory without pointers

## The problem

A relay keeps the last mark of every pair of devices that has ever written (rule 13). Each was an object with a dozen
pointers to it or in it. In the benchmark they were half of the heap, and the long waits began during collections or checkpoints.
In the field they grow for as long as the network lives.

`BenchmarkYear` gives 2,000 home devices 50 to 500 correspondents each: 549,000 pairs. A collection of that heap took
both of a relay's cores for 110 to 160 ms, and each new roster stopped its loop for 16 ms.

## Options

In all three, a pair with nothing waiting is put away after a second, and is woken when it is needed.

1. *Only on disk.* The store can already find a conversation by its id, and a pair's by the prefix of their headers.
   We timed those reads on the year's store, with a warm page cache, and did not build the rest. Finding a pair for a
   new conversation took 86 to 99 µs on the loop, where waking it from memory and putting it back takes 4 to 5. A relay
   has about 55 µs for a whole message near its limit. Reading the table to hash it took 8 s.
2. *Two maps without pointers* (8913238), one by pair and one by conversation.
3. *Pages of fixed records* (b160c38), which the compared table and two smaller maps point into by number. Chosen.

| 549,000 pairs, two cores | Before | Maps | Pages |
| --- | ---: | ---: | ---: |
| Heap, with the store's cache, MB | 253 | 164 | 136 |
| One collection, ms | 125 (159) | 13 to 16 | 9.5 (10) |
| A new roster, ms | 16 (18) | 1.1 to 1.5 | 0.8 (1.0) |
| Start, ms | 2,063 (2,160) | 2,700 to 3,700 | 1,718 (1,976) |
| Hashing the whole table, ms | 111 (115) | 380 to 540 | 153 (172) |

The outer columns are the median (worst) of three runs in turn on a quiet machine. The maps ran three times on a busy
one, where the old code took 2,300 to 3,600 ms to start and 140 to 210 to hash.

We did not build records that lie in the table's own buckets, though they would be smaller still. They need the
buckets searched or kept in order, and a sender can choose recipients' names so that all its pairs share one bucket.

**What it costs.** Hashing is a third slower, every ten minutes. A pair with mail waiting takes 490 bytes, where it took
390. Three relays spend 4 to 5 µs each on a pair that wakes.

At 2,000 a second that is lost in the noise, or nearly. Four runs in turn gave 524, 624, 546 and 505 µs a message just
before the change, and 626, 495, 503 and 543 just after; the host was short of CPU during both figures over 600. On a
quieter machine 9bbfd8c took 500 to 509 µs against e9b4989's 485 to 492. Other changes lie between those two, and we
do not know which of them cost the 3%.

**What keeps it safe.** A pointer to a conversation can now go stale, though only once no letter is left. Delivery cares
only for letters, so it keeps its pointers. A round also owes marks, and one that passed over a stale pointer would
confirm a peer that lacks the mark. So rounds hold ids, and look at a resting pair without waking it.

## The rate

The ramp's last step before the first whose p99 passed 100 ms, in thousands a second. Each row is one machine, with
old and new run in turn on the same seeds.

| | Before (e9b4989) | After |
| --- | --- | --- |
| Resting pairs (b160c38) | 16, 24, 20 | 20, 32, 24 |
| And the checkpoints below (cac0fd3) | 12, 20, 20 | 16, 24, 24 |

Each pair of runs gained a step, but the machine matters as much: the 12 ran while its host was short of CPU. A relay's
peak memory in the ramp fell from about 440 MB to 360. The collector's workers are now 2.4% of a relay's CPU at 14,000
a second.

## The next bottleneck

A throwaway build logged collections, checkpoints, slow commits and a loop that was behind, beside the slow messages.
Many bursts began with all three relays starting a checkpoint within milliseconds of each other, because they write the
same rows. Commits then took 30 to 40 ms, and a device had no quick relay to turn to.

| p99 in ms, one run a figure, in turn | 17,600 a second | 25,600 | 32,000 |
| --- | --- | --- | --- |
| As it was | 74, 31, 22, 41 | 93, 95, 61, 45 | 1,689, 488, 290, 1,198 |
| Checkpoints at random moments, which also yield | 77, 17, 22, 19 | 80, 30, 31, 58 | 1,508, 74, 1,485, 236 |
| At random moments, and three processors on two cores | 18, 24, 36 | 29, 31, 62 | 192, 170, 299 |

We kept the second row, though its ranges overlap the first's and it does nothing for 32,000. It ran with limits from
75% to 125% of the old ones. It ships with 75% to 100%, since the ballast is sized for the limit.

The third row is the next thing to try. It changes how every relay is scheduled, and we have not measured it calm or
through a fault.

Past that the profile is flat. The poller's goroutine is 72% of a relay's CPU, much of it cache misses, and socket
calls are a quarter of the whole. Holding 40,000 a second would take less work for each message, not fewer pauses.

## Wrong guesses

- **That two maps would be enough.** A look-up in a large map is several cache misses in a row, and hashing made one
  for each pair.
- **That the collector alone kept us from 40,000.** It was worth one step.
- **The devices' collectors.** With theirs set to 800%, two ramps still ended at 24,000.
- **Huge pages, again.** Asking for them gave 142 to 179 µs a message against 158 to 177, over four pairs of ramps, and
  one pair ended higher. None was left at the end of a run, so we still cannot say that the kernel granted them.

## Found on the way

- Each step of a long purge counted as ten seconds of the ten minutes for which a relay doubts a card. A relay that was
  short of room, and purging 15,000 conversations, deleted a new phone's mail with them if it had only the older card.
- A sender whose enroller was disowned while its parcel was being checked was not marked void. The relay went on offering
  mail that no peer would take.
