# What set the highest rate

## The problem

The relays had become cheap, and the highest rate had not moved: 12,000 a second. At 20,000 they used
1.2 of their two cores, and the median wait was 5 ms. But the p99 was 0.3 s, and at 24,000 it was 7 s.

## Wrong guesses

- **The busiest device's loop is full.** It sends an eighth of all messages. Given only its own
  traffic, at twice the rate, its p99 was 13 ms.
- **Huge pages** for the relays' heaps: 543 and 554 µs a message, against 531 and 543 without. We did
  not confirm that the kernel granted them.
- **The collector alone.** With `GOGC=800` the ramp did no better.

## How we found it

A throwaway build printed, for each 100 ms, every relay's longest round, commits, collections and
retries, beside the waits of the messages then due. After each hiccup the p99 fell by exactly 100 ms
a row, while everything else was healthy. So some messages were waiting for one fixed moment: a timer.

A hiccup made the sender change its lead. A conversation's next letter then overtook those on the old
link, and owners refused it for the gap. The sender allowed a letter time for all the bytes that had
been ahead of it, which is right on a thin link. With 200 kB in flight that came to a hundred patiences.

## What we changed

Each pair of figures is from one quiet machine, with old and new run in turn. Rows differ in machine.

| Change | Before | After |
| --- | --- | --- |
| Letters follow those in flight, and one that later letters have overtaken is late after one patience, as in TCP's RACK. Ramp p99 near 24,000 a second (single runs, on different machines) | 3.5 to 19 s | 0.22 s |
| Such retries are paid for by letters that arrive, one for sixteen. A device turns back to a shunned relay once a second at most, and tells of a fall in patience every 2 s at most. A lane and its first conversation are one object. Median p99 of the 5 s windows at 23,000 a second | 139 ms | 76 ms |
| The same, second offers in 6 s at 40,000 a second | 24 to 30 MB | 17 to 22 MB |

The second row answers a collapse that the first probably made possible. Overtaken letters were at first
retried without limit, and one run in six at 25,000 a second sent nearly everything twice for 25 s.
The four changes of that row were timed only together.

A busy device also learns only from the slowest flight of each 250 ms. One noisy pair of runs at 8,000
a second gave a p99 of 905 ms without that and 204 ms with it.

## Patience, again

Commits 8 ms apart saved 50 µs a message, and raised the p99 after a pause from 25 to 30 ms. The wait
for the disk was counted twice: in the fixed 14 ms, and in the spread of the answers. Patience now takes
the larger of the two.

| | Sum | The larger |
| --- | --- | --- |
| p99 after a pause, by seat | 29, 5, 31 ms | 19, 23, 20 ms |
| Second offers at 20,000 a second for 20 s | 13, 2, 4 MB | 8, 9, 8 MB |

The 5 ms is a run in which the paused relay led few devices. The wait after a fault matters more than
the rate, so we kept the shorter patience.

## What limited the rate then

Each wait over 100 ms that we traced began while one relay collected garbage or wrote a checkpoint.
Marking 110 MB takes 100 to 300 ms of one of its two cores, and near 24,000 a second it needs both.

| At 25,000 a second, one run each | p99 of five windows, ms |
| --- | --- |
| As shipped, before the damping | 107 to 293; and the collapse |
| Three or four processors on two cores | 147 to 260; 212 to 762 |
| Four, and a heap of 900 MB | 102 to 227 |
| A heap of 1.6 GB | 66 and 97 at first, then seconds |

None was clearly better. About half of that heap is the last marks of pairs that have nothing waiting.
[They have since lost their pointers](idle-pairs.md).

We did not let an owner answer with the mark in place of a receipt, or hold back the third copy. Both
pay only where a recipient answers faster than a disk, which is on loopback.
