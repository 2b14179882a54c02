# Lateness makes no more work

**Problem.** [The model of a million devices](collapse-model.md) showed eight ways in which a late answer made a device ask more. Three were its own questions: a late proof was asked again of two cells with all six
answers, a late roll was called through three paths, and both had timers of their own. In the simulation, one device whose answers were 10 s late called the roll five times as often as a calm one.

## One question

The roll already has every relay's word, so a routine keep-alive now asks for nothing else. A relay that has caught up, holds exactly the device's version and finds it unexpired
makes its tag under a second label. The entry relay lists those that gave the old tag, and if that list is false, so is the sum. Two such relays in each of two cells are a proof, which is what a proof needed after a failure.

| Choice | Why |
| --- | --- |
| Today's tag never counts | It says only "nothing newer". A relay gives it while it is behind, catching up, or past the expiry. The first prototype counted it, and asked a cell every eighth time. |
| Itemised tags never count | They have 4 bytes. With one seized relay in each cell, a guess would win one keep-alive in about 2²⁵. |
| Two home relays that do not call the roster current spoil the proof | Only they can call it expired, so they must be asked. |
| The answer says how long the entry relay held it | The prototype missed the minute on slow links, since only proofs timed the link. Now every keep-alive does, where one in four did. That time is the relay's own word, so it cannot make the link seem shorter than its paths have. |
| The device goes by the answer, and not by anybody's release | A roll that cannot be a proof has a cell asked at once, and with each keep-alive until one can. That covers 4.0.0 at either end, and a roster that the relays lack. |
| The first proof of a run still comes from one cell | It leaves with the `Hello`, and waits for no dead relay. |

## One budget

Keep-alives and their repeats share three calls in 26 s (`budget.Questions`). While the roll is unanswered, a cell is asked once in each keep-alive, in case entry relays only withhold it.
A roll that two paths left unanswered is repeated once, and not twice. These are one simulated device's questions in 20 keep-alives, and the bytes of all its frames without their packets' headers.

| Answers are late by | Before: rolls, cells asked, bytes | Now |
| --- | --- | --- |
| nothing | 21, 21, 1,864 | 20, 0, 820 |
| 4 s | 27, 26, 2,744 | 27, 0, 1,854 |
| 10 s | 111, 37, 6,255 | 38, 0, 2,586 |
| 20 s | 78, 78, 9,626 | 41, 0, 2,978 |
| for ever | 80, 130, 6,350 | 40, 40, 3,796 |

What is left is deliberate: while proofs are slow, keep-alives come up to twice as often, since that is far cheaper than the visits that an old word brings.

A thin link had asked every 7 s, where the manual said 16, since two rules each shortened its wait. It now asks every 13 s.

## The third dial

A start dials two relays. If both say that they are busy, one by putting the device off and one by its line, the third is put off without a call. One relay's word alone would let a liar leave a device with one link for half a minute.
A dead relay costs nothing, since the third handshake had to wait for its turn anyway. These are simulated starts within 16 s, with one seed.

| Devices in a cell | Before: all have a link, all have three, calls each | Now, with the one question |
| --- | --- | --- |
| 12,500 | 23 s, 53 s, 6.2 | 22 s, 46 s, 5.5 |
| 25,000 | 127 s, 219 s, 17.5 | 126 s, 190 s, 16.2 |

The prototype dialled one relay, and spread the others by the cell's size whether or not it was busy. That made first mail wait for its second greeting at every start.

## Stored keys

A relay needed 52 s to derive a million keys, and was absent from the roll meanwhile. It now keeps them in a ring of rows for each cell, 64 bytes a device, sealed under its own key. A job reads a cell's rows when it first needs them.
A replacement still starts cold.

## On the model

These are three runs each of 99cac494 and 57efc2ba, in turn, with several models side by side on 32 cores. The later commit's runs had a fourth model beside them, and waited more for their cores.

| | Before | The one question and the budget | With the third dial too |
| --- | --- | --- | --- |
| A start at 22,000 packets a second with no filter: % with a link after 20 s | 68, 68, 69 | 78, 78, 75 | 81, 81, 82 |
| Thousands of packets a second that the busiest machine is offered then | 69, 73, 69 | 51, 49, 56 | 41, 43, 44 |
| Its end | collapsed | collapsed | collapsed |
| With the filter: seconds from the end of a squeeze until calm | 39, 36, 37 | | 28, 30, 31 |
| With the filter: seconds from the end of a blackout until 99% have a link | 30, 21, 20 | | 26, 27, 30 |

So without a filter that start still collapses, which the prototype's did not. The visits sustain it, and promise 3 needs them.
**The blackout may have become slower.** The one earlier run that took 30 s also waited for its cores, so the two causes are not told apart. Run that model alone before believing either.

## What is left of the eight loops

| Loop | State |
| --- | --- |
| A late roll brings visits; a visit cannot be put off | They remain behind [the outer door](two-doors.md), but [the dials come later, and wait when a blackout ends](back-from-a-blackout.md). |
| A late proof is asked again; a late roll is called through three paths | Within the budget. |
| Lateness brings checks, and replaces links | Checks remain. Nothing else is asked while all of them are unanswered. |
| A silent device knocks, and dials guests | [Less](a-link-that-may-have-slowed.md) in its first minute, with up to 160 relays. Otherwise as before. |
| A gap in the proofs restarts the search | It still does, but calls no roll if the one that ended the gap was whole. |
| Loss makes a quick link seem thin | The entry relay's own wait no longer counts. Lost packets still do. |

`endpoint/fresh` has grown, where it was meant to shrink. Requests to single cells must stay for 4.0.0's relays, for a network of one cell, and for doubts about the time.

## What went wrong

- Letting the roll fail through two paths before any cell was asked made the device look for guests whenever its home relays withheld the roll.
- A path that was spared the roll was never written to, so its relay dropped it after three minutes. It is now asked for a proof in its turn.
- A keep-alive waited for the last one's answer, while the roll kept a timer of its own. Under long delays both then called the roll, and one path starved. Keep-alives now leave on time, whatever is still unanswered.
- Repeats of the roll used up the budget, and the one pick that would have shown a newer roster never left.

**Tests.** `internal/endpoint/question_test.go`, `fresh/roll_test.go`, `links/third_test.go` and `internal/relay/roll/keys_test.go`. The simulation checks every honest relay that calls a roster current to another.
A review found that this check excuses nothing, but sees neither an entry relay's own tag nor whether a relay has caught up. `internal/relay/roll/witness_test.go` holds all three conditions, and fails if any is taken out.
