# Two clocks reordered a restored sender's mail (open if the owners change)

Covers mail-restored-senders-clock-reorders-saved-mail, and trust-a-stale-answer-lets-a-lost-list-undo-a-removal, which followed from it.

**Who found it.** An independent test of restores under wrong clocks, on the real programs.

**How it showed.** A phone whose clock was a minute fast saved two messages for someone who was away. It was restored elsewhere, and saved a third. That came first, and nothing was marked `late`.

**Cause.** Owners ordered two chains of one key by their indexes, which are the two phones' clocks. The recipient went by the same clocks when it told the owners which held letters to leave out.
The simulation excused any sender whose clock had been wrong.

**Fix.** Mail that was saved before another message was written has reached two owners before it. So an owner dates an uploaded segment after all that waits in its stream, if its index says otherwise
(`relay/mailstore/arrival.go`). The recipient uses the senders' dates only to end a standstill: for a letter that an owner has told to wait, once the name's mail has not moved for a poll and two retry timeouts.
The simulation now excuses a wrong clock only for the mark.

**Cost.** A segment's row gains a number at its end, one byte unless it is used. Relays of 2.0.0 open such a store, and go by the indexes. Two restores within one second add a second or two to a hold.
Mail that an older standby wrote offline now goes after waiting mail that reached the owners first, and is marked `late`.

**What is open.** The date is not handed on, which would take a new field on the wire. An owner that got the mail from a peer goes by the indexes, so the order can be lost once two owners have been replaced or refilled, or one has and another is down or lies.
The later message comes in order but is [marked `late`](slow-clock-marks-mail-late.md), since the marks still follow the clocks.

**Dropped.** Making a marked message wait for every other chain would put it behind a later restore that had not yet heard of itself, even with true clocks. An index from the relays' time
is not to be had by a `send` that numbers its letter before it connects.

**First attempt.** With the owners' dates alone, two restores still swapped, since the recipient left one out by its clock. And mail that was stuck under a fast clock held up every later segment, until
a date was passed on along its chain.

**One owner outvoted two.** An independent test of the fix (mail-one-relay-down-defeats-arrival-order) had one relay down during two restores. It told the earlier letter to wait, and the dates then ended the standstill
wrongly. A letter that two owners tell to wait now goes after one that they do not. Comparing the bare counts was dropped, since a liar could then swap two letters that both wait for a third.

**Tests.** `internal/endpoint/restored_clocks_test.go`.
