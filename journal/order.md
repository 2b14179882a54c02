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

## No clock earns `late`

A new phone writes a message offline, and is backed up and restored. The message says 10:00 by that phone's clock, and the recipient has shown one that relays timed at 10:30.
In one run the clock was right, and the lost store cancelled the message and wrote the other. In the second the clock was an hour slow, and the former phone wrote the other. The two look the same to the recipient.

Release 4.0.0 said `late` in both, which was false in the second. Now it is `order_unknown` in both: a message's time earns it `late` only if relays gave that time.
The price is a weaker mark on a cancelled text that a backup sends, if it was written after a reboot with no relay in reach. The first new message behind it shares that doubt. A phone's clock is still reason enough to ask the owners whether a letter is a replay (`wouldBeLate`).

The model then showed the mirror image: a backup's offline text is shown first, and its clock's time makes the lost store's later message `late`. So such a time counts for nothing on that side either (`highestSure`).
I first required the relays' time of the shown message too. That took a true `late` from a lost store's saved mail behind its successor's nearby mail, the common case in a camp (`TestNearbyMailAfterABreakWaitsForSavedMail`).
A message that says it was written after a break still counts, since it follows all that the lost store wrote.

## What no recipient can tell

Two excuses remain in the checks. Each covers two runs that look the same to the recipient.

**A needless `late`** (`lateByAClock` in the model). A letter that knows of no break is taken for the older one, if its time is lower. But its sender may be an old copy that has never found that out, and writes after a lost store whose clock was fast.
And a sender that knows of no break times its offline mail afterwards, by its clock's offset from the relays'. If that clock was set in between, the time can lie after that of a later message, which is `late` unless it names its predecessor as the tip.
The model used to excuse any run with offline mail, and now only those that have such a copy or such a time. Its other excuse, `lateNeedlessly`, is for a model that has dates and no times of writing. The model of places has those, and lacks the excuse.

**A late repeat inside a gap** (T7, `fillsUnprovenGap`). A restored phone is brought an old letter, and no relay that runs has an ack of it. In one run its lost store took the message, and the ack is on relays that are burned or down.
In the other no store ever took it, and those relays never come back. To drop it, or to wait, loses saved mail in the second run. So it is shown, marked `late` or, if no relay timed it, `order_unknown` (`Harsh` 69800598).

Two reports about release 3.0.0 end only with its upgrade. Its letters carry no `--id`, so a standby's repeat looks like a second message. And a restored phone that still runs it reports no gap for refused mail.

## Two runs of marks that were traced

Both were seen once on the real programs, and their records are gone. The simulation gives the same pictures, and each mark is the rule at work, so nothing was changed.

**New mail after a whole cell has restarted.** A sender wrote 50 texts under keys, 2 s apart, while the recipient's three relays came back 0, 8 or 40 s apart. Of 36 runs, with each end plain, restarted, restored or replaced, 31 had no mark.

| Ends | Relays apart | Marked `may_repeat` | Why |
| --- | ---: | ---: | --- |
| The recipient restarts during the outage | 8 s | 4 | They came before a second owner had answered its greeting. |
| Both have lost a store within 30 days | 8 s | 1 or 12 | Until its last cellmate is back, or for a minute, an owner may lack the mark of a key that has been used. |
| The same | 40 s | 44 | The same |

Waiting instead would hold a dispatcher's mail for a minute after each such outage.

**Every keyed text after both ends were restored.** That happens if the recipient's lost store had put off some keys' marks, and was lost before it had given them. With a burst of 50 keyed texts 2 or 20 s before the loss, all 40 that followed were marked.
With the burst 45 s before, or a burst of three, none was. Nobody can say which keys those were, and the manual states it.

## A test that failed once

`TestCopiesInACalmNetworkMoveNoLeadAndOvertakeNothing` passes 1,500 seeds at 1120191b, and 150 runs of its own seed. Its one failure left no output, and the cause was not found.

## Details that `docs/protocol.md` gave until 5.0.0

| A letter waits for | Until |
| --- | --- |
| its `after` | That id is known. If that very letter was refused, 55 s pass from then, and a gap is reported. |
| a second owner's answer to the greeting, if a relay brought it | That comes, or 5 s pass. They add up over runs. |
| the owners' replies to an `Ask` | Each has replied or is away. After a `break` two must reply, or 55 s pass. One then does until another replies. |
| two owners that have taken over, after a `break` or if it is older than a restore | They reply, two say "unknown", or 55 s pass. While two say "not yet", that is 4 min. |
| two sure, fresh replies, if it is late after a restore | They come. An owner that lacks answers is unsure for a minute. |
| earlier mail that owners list | None is left. A body that two owners lack is passed over, after 5 min if the third is mending it and one of the two may have lost files. So is all that stalls for 55 s, or lags 1 kbit/s by 4 min. A body that only one owner holds must come at a quarter of the link's measured rate, if that is more. An owner that alone lists more gets 52 s for all names. |
| an earlier text that two replies to a pouch say they hold, by a `Fetch` | It has come, on however many trips. |
| room, its large body, or a program that knows its form | They come. |

The waits for earlier mail end within 6 min together, beyond the time that the mail which comes meanwhile would take at 1 kbit/s.

The recipient asks about a letter that has `break` or `behind`, or that `follows` an unknown id. For 30 days after it went back or replaced another phone, it also asks
about one that has `again` or an earlier date. An owner is **away** if its dial has failed or it has been overdue for 3 s in all, until it has been prompt for a minute.
