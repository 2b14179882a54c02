# A checker that knows only the record

## The problem

P2 and P3 have conditions: a device with no honest path cannot be late, and a phone restored from a
backup has lost mail through no fault of the network. A checker that ignores the conditions fails
good runs, and one that waves through every restored or confined device hides the very bugs that
those runs exist to find. It also has to take a fleet's history, about ten million events.

## What we chose

**No product code.** The checker imports only the two file formats, and a test holds it to that. It
could have called the roster's placement function to learn where a device lives. The history lists
homes and seats instead, so the checker runs on other systems' histories too. The price: the lab
computes those lists with the product's code, so a wrong but consistent placement would go unseen.

**Replay the steps for P3.** The options were to exempt any device that a step had touched, or to
work out paths. The first would have exempted every device that the `path-` workloads are about. So
the checker keeps the state of each link and relay, and searches for paths at every change. The 60 s
run from the start of an unbroken stretch with a path. Adding up broken stretches would be stricter
than the promise.

**Rebuild the inbox for P2.** Each life of a restored device has its own inbox: what the snapshot
held, and what came after. Repeats and order are judged within one inbox. The snapshot is taken a
little after its step's time, so the next life's positions decide what it really held.

**Parse with `encoding/json` on every core**, not with a parser of our own. `BenchmarkFleet` has
10.4 million events. It took 11.6 s on a shared 32-core machine: 3.6 s to read (18 s of CPU), and
7.8 s to judge. A hand-written parser could save only the smaller part. Writing is by hand, since
it runs inside the processes that are being measured.

## Can it fail?

Every breach and excuse has a hand-made history in the tests. We also planted bugs in a copy of the
device and ran real processes, with 60 devices:

| planted | workload | verdict |
| --- | --- | --- |
| no check of expiry | `expiry` | P4, 251 sends |
| gaps not reported | `restore` | rule 13, 303 messages |
| no sweep, no polling of recovery addresses | `path-mirror` | P3, 54 cases; P2 too |
| receipts count without a word, and from newer versions | `freeze` | **passed** |
| receipts count without a word | `seized-cell` | rule 7, 63 messages |
| no bug; one relay drops mail and both others are destroyed at once | `hostile`, edited | P2, 165 messages |

## What we got wrong

- `freeze` was meant to test rule 7 and does not: in the run above, no message sent after the burn
  was saved on the burned relay's receipt. `seized-cell`, where all three relays lie, was added for it.
- Devices under `hold_roster` first counted as absent in the figures. `mixed-window` then showed a
  longest wait of 1.04 s, while mail for held devices whose mailbox had moved waited 130 s.
- `drain` first ended before the drain did. Settling lifts the limit on links, so the mail seemed to
  flow faster than the link allows.
- Fuzzing found a crash on a device whose events go back in time, as they would if a machine's clock
  stepped. The order of a device's events now overrules their times.
