# What a cell does past its limit

## The problem

We went looking for CPU, and found something worse. One cell of 2-core relays was offered 15,000 to
20,000 messages a second, more than it could take on a machine that was busy with other work. No
promise broke. But it then moved only 3,000 to 7,000 a second, and after 16 s of load the last
messages took until 130 s, with the relays idle. In another run 336 were still waiting at 140 s.

The runs below shared their machine with other load, so only the shapes can be trusted.

## Why

Sending again by another relay is the cure for a failed relay, and poison for an overloaded one.

1. **New work came first.** Two thousand device links and four relay links took equal turns at the
   loop, so uploads came in faster than forwards, receipts and marks were finished.
2. **A timeout made room.** A late letter left the window, so each timeout let more in. A busy
   sender has hundreds of conversations, and each timed out by itself.
3. **Standbys joined in**, with a notice for every late conversation, and devices changed their lead.
4. **Patience rose to a minute**, and whatever had been dropped then sat that out.

## What we changed

| Change | 20,000 a second for 8 s: second offers | Last message |
| --- | --- | --- |
| Before | 35 MB | 92 s |
| Only one device at a time queues for the loop, beside the relays; patience is at most 8 s | 30 MB | 42 s |
| A device makes four first retries in a patience; a standby's steps are rationed | 17 MB | 36 s |

A failed relay still costs one patience: the first retry that works gives the lead to another relay,
and all that was in flight follows at once.

Two more changes serve the rate itself. A host that wants ten writes a millisecond writes once a
millisecond. And a fast link's window now shrinks only past 120 ms of delay: at 35 ms it fell to its
least whenever a relay collected garbage, which at 50 ms a round is 400 messages a second.

## What we did not do

The profile near the limit is flat: sockets 30%, the relay's own logic 27%, Pebble 15%, memory 15%.
A log in front of Pebble, so that letters that are acknowledged within a second never reach its
tables, would save at most half of Pebble's share. We did not build it then; [it came later](commit-log.md).

## Wrong guesses

We expected signatures to be the whole story, and that with MACs 40,000 a second would follow. With
few, long conversations the cell carried 25,000 a second at 193 µs each. But under Zipf traffic a
third of the messages open a conversation, and that costs the two devices six public-key
operations and the owners a header each. The devices of the benchmark then use twice the relays' CPU.

## On an idle machine

One run each, with the rate rising by 5,000 every 3 s to 30,000 a second.

| | Before (e74fb5d) | After |
| --- | --- | --- |
| p99 at 10,000 and 15,000 a second | 19, 123 ms | 37, 115 ms |
| Most delivered in a second | 15,000 | 16,000 |
| After the load ended | stopped, unfinished, 25 s later | all delivered in 4 s |
| Relay CPU a message | 382 µs | 284 µs |

So the changes do not raise the limit, and they do end the collapse past it. A tick of 4 ms with
commits 10 ms apart did not raise it either.

## Details that `docs/protocol.md` gave until 5.0.0

An entry relay keeps a window for each owner, which shrinks while that owner's queue passes 30 ms. Two owners of three
must have room, but a few quiet senders pass a full window. Senders wait in a line and, once one has waited 100 ms, take equal turns, with up to 6 MiB each and 32 MiB in all; past that an
upload is refused as `Busy`. An entry that reports a line is sent each answer by one owner only.

Once a request has waited 20 ms, the relay drops copies, but never rosters or freshness proofs, and itself answers the retries whose acks it has. It
also sends `SlowDown`. A device that hears that from two home relays sends no copies or polls, keeps a prompt lead, and
repeats nothing for 4 s, or up to 32 while answers come or all relays are slow. A relay's devices then share 1 MiB a second of chunks. So do those of
the cell's other owners, which are sent `SlowDown` too, and believe it while they store 40 letters a second. An answer to chunks
or grants says when to go on, which a device heeds from two relays; 4 s past the ration they are refused unread.

An owner sends `SlowDown` back to an entry whose senders are under half as many as those of one with a line, and each get twice as much. If two owners do, that entry
admits only quiet senders for up to seven eighths of each second. An owner stops for 10 s once that costs more letters than the others bring.

An owner whose sync has taken 250 ms sends `Syncing` for each letter. On two owners' word a sender goes on for up to 5 s without receipts. The letter is not saved.
