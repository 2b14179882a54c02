# When a message's place is proved

**The problem.** Order across a restore was inferred from dates, and from waits that a liar can prolong or a slow link cut short. Each fix added a clause, and each clause had a remainder.

**The rule** is in `inbox/place.go`. A place is proved when nothing earlier is still out, and nothing later has been shown. Each half has two proofs: what the letter names or, after a break, the word of two relays.
Anything else is marked, and mail that the device goes on without gives a gap. So the waits in `turnOf` now decide only how often a mark is needed.

| Question | Choice | What lost |
| --- | --- | --- |
| How does a letter say that its date is a guess? | By the form of its `waited`. | A new bit: the header has none left, and relays of 3.0.0 refuse what they do not know. Leaving out `break`: the owners would then not be asked. |
| How is order kept behind a fast clock? | No date is saved until two clocks bear it out. | Owners could note when each letter came. That knowledge ends with a move, and the queue would need a second order. |
| Is a guessed date always marked? | Yes, unless its letter names the tip. | Sparing a name's only break: [another copy may have written since](bugs/guesses-passed-for-proof-of-order.md), and not know it. |
| How does a doubt end with no relay's time? | The letter says how many messages awaited their acks at its writing. If fewer did than are in doubt, one of those had been shown. | Any letter that follows an ack: it may have been written long before. |
| Is a date that lies ahead a sign of `late`? | Only past the roster's expiry. | Any: a restored phone's fast clock then made its correction look older than its order. |
| Were the waits merged into one? | No, but [one stopwatch bounds them together](bugs/waits-for-earlier-mail-added-up.md). | One wait alone: a dead owner would then cost each letter minutes, and not 3 s once. |

**The model.** `model/letters/places.go` lets any letter be shown at any time, from a sender that has any clock, cancels and goes back twice, with or without finding out. Every message that follows a later one is marked, unless that one was called `late`, and it fails without each of its clauses.
It found two faults in the first version. A guess that was too high made the next store's true message `late`. And a slow clock could time a correction before the order that was cancelled for it. The main model keeps the order of saved mail, and loses it without the rule on saved dates.

**What the rule takes on trust.** A sender of 3.0.0 does not say which of its times are guesses. And for a sender that knows of no break, its own clock and one relay that agrees with it count as the relays' time.

## What no recipient can tell

Two excuses remain in the checks. Each covers two runs that look the same to the recipient.

**A needless `late`** (`lateByAClock` in the model). A new phone writes a message offline, and is backed up and restored. The message says 10:00 by that phone's clock, and the recipient has shown one that relays timed at 10:30.
In one run the clock was right, and the lost store cancelled the message and wrote the other. In the second the clock was an hour slow, and the former phone wrote the other. The manual promises `late` in the first run, so the second gets it too.
Only `order_unknown` in both would avoid that, and it would weaken that promise. The model's other excuse, `lateNeedlessly`, is for a model that has dates and no times of writing. The model of places has those, and lacks the excuse.

**A late repeat inside a gap** (T7, `fillsUnprovenGap`). A restored phone is brought an old letter, and no relay that runs has an ack of it. In one run its lost store took the message, and the ack is on relays that are burned or down.
In the other no store ever took it, and those relays never come back. To drop it, or to wait, loses saved mail in the second run. So it is shown, marked.

Two reports about release 3.0.0 end only with its upgrade. Its letters carry no `--id`, so a standby's repeat looks like a second message. And a restored phone that still runs it reports no gap for refused mail.

## A test that failed once

`TestCopiesInACalmNetworkMoveNoLeadAndOvertakeNothing` passes 1,500 seeds at 1120191b, and 150 runs of its own seed. Its one failure left no output, and the cause was not found.
