# The inbox

**The problem.** The old recipient counted letters in segments. A count names a number and not a content, so each way in which a store can go back needed its own
repair: jumps, runs, guards, tallies, stamps with bounds, and ranges of positions for each phone. The new one keeps every id, and signs each answer. This file says where the
code differs from the model of letters, and why.

## Shape

A letter that cannot be taken is **held** in its sender's queue, in one named state (`inbox/turn.go`). One function, `review`, moves a queue on. Frames, timers and
downloads only call for another review. The old inbox dropped such a letter, told its relay, and needed a list of excuses for when it came again.

| Option for a letter that must wait | Verdict |
| --- | --- |
| Drop it, and have it pushed again | Each large body cost a window of letters twice. A phone that asks before it takes would pay for every letter twice. |
| Store it | A disk write for mail that two relays already keep, and a second kind of row to erase. |
| **Hold it in memory** | Chosen. It is let go when its last link closes, since the next link brings it again. That also means that an outage is never taken for the owners' silence. Past 2,048 the name with the most sheds the last of its busiest way, and asks for them again. |

The inbox answers through a `Way` of four methods, and counts votes by an owner's key. A test brings a letter by a way that is no relay.

Three waits must add up over short wakes: for a new sealing, for earlier mail, and for an overdue owner. They share a stopwatch that runs only while it is ticked, so it
has no pause and counts no sleep. It first stored a quarter of a second ahead, with no sync, and runs of 0.8 s never added up. It now syncs each second before spending it.

## Where the rules changed

| Rule as modelled | What went wrong | Now |
| --- | --- | --- |
| A letter with no `after` is taken at once. | After a silent restore a liar, or an owner without the acks, pushed the next letter before any sign, and the phone showed no gap (Harsh 11920, 10378). The old header had shown it. | Such a letter says which delivered id it **follows** (8 bytes). An unknown one counts as a break, and is an `unsure` gap if no owner explains it. |
| Each start acknowledges the id zero, once two owners have cleared its leap. | It had to wait, or it could replace the lost store's ack under the same key. A short command ended first in one run of five, and left no sign. | Each start acknowledges an id of its own, to each owner as that answers. It costs an owner one row a start. |
| Each lost stretch of serials is noted. | Nothing, but it needed a list. | One number: all serials up to it are in doubt. |
| Past eight leaps, one is dropped. | A phone that starts often out of reach would forget the oldest, which is the one that matters. | Leaps with no serial between them become one. |
| An owner that is away is not waited for. | With two away, the earlier mail can be on exactly those two. A busy phone with 150 restored senders and one dead relay took both the others for away, and reordered every sender's mail. | After a break two owners must list nothing more, or 55 s pass. A wary phone needs two replies if two owners are linked. For 10 s after a rollback nobody is away. |
| The wait for earlier mail begins with the replies. | Commands of 14 ms ended before those came, and never added up. | It begins with the question. |
| Each letter with `break` is asked about. | At 64 kbit/s, 500 texts took 236 kB up, and plain ones 90. | One question serves the letters of a box, apart from those marked `again`, which share another while their dates are under a second apart. Now 104 kB against 101. |
| An answer has the phone's day. | A phone that was three days fast took mail before a second relay had told the time. Owners kept no ack, and its replacement got all again. | Without the relays' time it is the earlier of the phone's and one relay's. |
| `behind` waits as `break` does. | One liar delayed ordinary mail by 3 s. | Two owners that list nothing end that wait. |
| No date above the phone's time is remembered. | A break adds 5 s, so the letter that it overtook was not marked late. | Six seconds are allowed for such a letter. |
| A letter is in time if its `after` is the last one taken. | Mail behind a guessed date that was too high was all marked late. | So is one that follows the last. |
| A wary phone asks about letters dated before it learned. | A letter dated under a thief's roster lay in the future, and came twice (Harsh 10504). | It asks about those too. |
| A letter behind a refused one waits 55 s. | A chain of garbage would take 55 s a letter. | One that does not open either is refused at once. The model leaves that wait free. |
| A replacement knows by its card's serial. | Serials start again after a disowning. | Two owners' word counts too, until two have said the opposite. |

The first row was added to the model, and all its promises hold. The others concern serials and timers, which it leaves out; the simulation checks them.

**Tried and removed.** Before `follows`, a restored phone asked the owners once about each name, and asked in its greeting whether they had any answer at all. That found gaps
only once it knew of the restore. `follows` made both needless.

## What one owner's word is worth

Release 2.1.0 held a letter for 55 s if one owner said that earlier mail waited. Now an owner that alone lists a letter has two retry timeouts and 3 s to bring it, and more while
the link is busy. So a liar delays such mail by seconds and not by a minute. The price is one case: a liar is one of the earlier letter's two holders and hides it, and the other lists it and
then stalls. That letter comes after its successor, marked `late`. An owner that stalled a moment sooner, before its reply, is not waited for either, so the longer wait would close little.

## Positions and cursors

Positions leap to the relays' time in microseconds. Leaping to the new serial was weighed, since that needs no clock. But a replacement knows no serial of the lost phone, and a
serial has a random part, so a later phone could start lower. The relays' time came in whole seconds at first, and two replacements in one second shared a position (Random 1044). It
now has milliseconds.

A cursor is 16 bytes: the position, and 8 of a running hash of positions and ids. A deleted message leaves its hash for 1,024 positions. Beyond that a cursor is good only if
no earlier message is left to skip.

## What a known id costs

It stays for good, and the store keeps it twice, since losing it would let a liar repeat a message.

| Key | Both folders' growth for each deleted message |
| --- | ---: |
| The sender's name and the id, 23 bytes | 139 to 149 bytes |
| A hash of both under the device's secret, 11 bytes | 91 to 95 bytes |

The test allows 100. An unkeyed hash that short could be ground to match a waiting letter. Its first six bytes depend only on the id's start, so that `follows` can be looked up.
