# What a restored recipient may throw away

**Problem.** A recipient that is restored from a backup jumps past mail that it had acknowledged. Some of that mail can be
offered again: by a liar that kept it, or by a sender that is restored too. It then landed in the inbox behind newer mail. The
`restore` workload failed on this with seed 640271, for 2 of 6,304 messages. Keeping four marks a pair at the relays hid that
case, did nothing against a liar, and cost up to four times the state for a pair.

## Why it is hard

A restored sender forks its chain of conversations, and cannot know that it has. So an old conversation that turns up after a
jump is one of two things: an ancestor of the jump, which must not be shown, or a fork whose mail was saved and never
delivered, which must be. The two look alike. The header at the jump was made without knowing of the fork, so the only way for
it to tell them apart is to name the ancestors, and any start of the sender may have been a fork. An exact answer therefore
needs a few bytes for each start, and no header of bounded size has it for all time.

A phone's thief adds a second conflict: it can make a header that names saved mail as passed.

## Options

These were weighed on paper; only the last was built.

| Option | Why not, or why |
| --- | --- |
| Drop whatever has a lower index than the jump | Closes the case for good, and loses mail. A fork's letter that is overtaken goes, and so does all new mail from a restored sender whose clock is behind, which is told "delivered". |
| The same, but file it with the gap | Loses nothing, but mail that was never read would hide outside the inbox, and every app would need a second list. |
| Carry the predecessors' marks in the header | A thief cannot forge those. But a header that is made while its predecessor waits has no mark to carry, and that is every header of a backlog. |
| Keep every mark at the relays | Breaks rule 13's bound, and a liar delivers without asking them. |
| **List the sender's last 64 runs in the header** | Exact within them, however much mail they hold. Never drops on a guess. |

A run is what a sender numbers between two starts, so no fork lies inside one, and a count of letters says how much of it came
before. An entry is 5 or 6 bytes. A pair's first header has none, a daemon that never restarts has one, and the most is about
350 bytes. Beyond 64 runs we still deliver: a message that comes late with its true date does less harm than one that is swallowed.

Relays went back to one finished mark a pair.

## The thief

The list is the sender's word, so a thief can forge it. Two small rules make that useless. A jump counts only against
conversations of a lower index. And an owner sends no header on a link before it has pushed the earlier mail that it holds for
that pair. A forged header with a low index then passes over nothing, and one with a high index comes too late. The lead relay
already kept that order. A standby did not, and a script recalled three saved messages through one until it did.

It fails if the owner lies, or does not hold the saved mail yet. A thief could already spoil mail in both cases, by sealing
another text under the same number, so we gave up nothing.

The same order protects a message of several letters. Its parts now belong to its conversation and not to its id, which the thief
knows, and of too many unfinished messages the one with the lowest index makes way. A message that crosses into the next
conversation can still be spoiled by a rival successor. Naming the true one in the last letter would stop that, but not a flood of
unfinished messages between the two, so we left it.

## Mail that waited for ever

A restored recipient can go on only from a mark, or from a header that calls its predecessor delivered. In three ways a letter was saved
with neither in reach of its owners:

- It followed mail that the sender's backup called saved, and that had since been delivered and forgotten.
- It followed a letter that a liar had delivered alone, bringing the mark to the sender and to no owner.
- It followed a letter whose mark the owners had trimmed before the sender heard of it. Owners keep the mark with the highest
  index, and a restored sender's live conversation need not have that. A scenario that restores both ends found this, once in
  3,000 seeds that were weighted towards it, after the first two were fixed.

Letting the recipient give up waiting is not safe: with one owner lying and one behind, it would skip saved mail. Instead the
sender asks more of rule 8. `Back` takes in the last delivered letter, and after a start all that is undelivered, until a new
letter is saved. That costs no bytes, and no round trip when the owners have what they should.

For the third way we thought of the same, at every header. But a first retry carries the header, so a sender that turned from a
failed relay could have waited 10 s for an owner to be repaired. The owner knows better when there is a doubt: it refuses a
letter whose predecessor it lacks only if it has a finished conversation that could have pushed that one out.

## Details that `docs/protocol.md` gave until 5.0.0

Each answer has a rising **serial**, and each start skips a random stretch of serials, its **leap**. `Hello` gives a home relay the last serial and the open leaps.
Before any mail, the owner shows an answer from inside each leap. If it has none, and has been given all older answers, it clears the leap. The device then acknowledges an id of this start, so that the next rollback shows even if no mail is lost.

| The device is shown | It concludes | And then |
| --- | --- | --- |
| its own answer, which its store lacks | It went back. | For 10 s it waits for every owner. Its positions leap to the time. It asks for the lost store's last ack to each name, and for the one before if that was of a repeat. It reports those gaps. |
| a card with a serial above 1, or two owners' word of another key | It replaces a phone. | Its positions leap. It asks whose mail only that phone could open. |
| `Twin`, by two owners | It runs twice. | It warns, and asks about every letter. Owners deliver to the lower start id, unless that ignores mail for 30 s. After 45 s with no sign of the copy, it counts as having gone back, and asks for acks in each stretch of serials that it has lately leapt over. |
