# When a message's place is proved

**The problem.** Order across a restore was inferred from dates, and from waits that a liar can prolong or a slow link cut short. Each fix added a clause, and each clause had a remainder.

**The rule** is in `inbox/place.go`. A place is proved when nothing earlier is still out, and nothing later has been shown. Each half has two proofs: what the letter names or, after a break, the word of two relays.
Anything else is marked, and mail that the device goes on without gives a gap. So the waits in `turnOf` now decide only how often a mark is needed.

| Question | Choice | What lost |
| --- | --- | --- |
| How does a letter say that its date is a guess? | By a `waited` of zero, or above the date. | A new bit: the header has none left, and relays of 3.0.0 refuse what they do not know. Leaving out `break`: the owners would then not be asked. |
| How is order kept behind a fast clock? | No date is saved until two clocks bear it out. | Owners could note when each letter came. That knowledge ends with a move, and the queue would need a second order. |
| Is a guessed date always marked? | No. It is newer than all that came before its break, so only a second break within 30 days earns the mark. | Always: every restore in a camp would earn one. |
| Is a date that lies ahead a sign of `late`? | Only past the roster's expiry. | Any: a restored phone's fast clock then made its correction look older than its order. |
| Were the waits merged into one? | No. Each guards exactly-once or a bound on a liar, and has its own tests. The clauses that decided marks were replaced. | |

**The model.** `model/letters/places.go` lets any letter be shown at any time, from a sender that has any clock, cancels and goes back twice. Every message that follows a later one is marked, unless that one was called `late`, and it fails without each of its clauses.
It found two faults in the first version. A guess that was too high made the next store's true message `late`. And a slow clock could time a correction before the order that was cancelled for it. The main model keeps the order of saved mail, and loses it without the rule on saved dates.

**Outside the rule.** A sender that went back and has met no relay since does not know that its letters follow a break. The first that does not name the tip is marked. But its clock is still taken for a sign,
so a wrong one can give `late` where `order_unknown` is due, or hide that another lost store's letter comes behind its own.
