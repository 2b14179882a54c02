# A return calls the roll once

**Problem.** When 32,000 devices came back from a blackout, each swept the network, though nothing was wrong. [The hold of 3 s](back-from-a-blackout.md) skipped slow links, ended once mail waited, and did nothing about proofs.
Late answers made it worse, so the return fed its own overload.

**The rule.** From the first sign of the network (a frame, a datagram's answer or a connection) a device is *returning*, for 20 s at most and once a minute.

- It knocks or dials its home relays at once. Guests that connect let the home relays shake hands first.
- It calls the roll through its first path, and takes that as its proof. No cell is asked.
- A search that mail waits for begins when the roll has answered, and calls no second one. If the first answer lacks more than three relays, it waits for the next.
- No visit is put off beyond the last moment that keeps P3. Before a dial that falls due, a datagram leaves, whose answer spares it.

So a liar that falls silent and speaks again gains nothing, however long the state lasts. A later dial can wait 3 s, since the kernel went on repeating the one before.

## What it gains

These are means for one device in the 20 s after a return, in the simulation: 60 relays, a burn 5 s before, and a text waiting. "Late" relays answer a proof in 4 s for the first 10 s. Each cell has 5.0.0, and then this rule alone.

| Link, darkness | Connections | Handshakes | Datagrams | Proofs | Rolls |
| --- | --- | --- | --- | --- | --- |
| LTE, 58 s | 5.4; 6.2 | 4.4; 3.3 | 4.3; 0.7 | 5.1; 0.9 | 2.0; 1.2 |
| LTE, 58 s, late | 10.4; 9.8 | 10.3; 6.3 | 50; 15 | 21; 0.8 | 1.9; 1.0 |
| LTE, 35 s | 12.1; 10.4 | 4.8; 4.7 | 9.2; 9.3 | 4.6; 1.0 | 2.3; 1.2 |
| LTE, 35 s, late | 31; 21 | 19; 8.1 | 61; 55 | 30; 2.0 | 1.8; 1.7 |
| 70 kbit/s and 1.4 s, 58 s | 14; 11 | 14; 5.6 | 31; 17 | 16; 1.8 | 2.1; 1.1 |

The one proof that is left checks the link for a search whose mirror is silent. With [the ledger in a long silence](a-thin-links-own-bytes.md#a-long-silence), the first row has 3.6 connections and 3.0 handshakes, and the last 4.7 and 3.2.

Two smaller changes were not measured on packets. A dial that reached neither door no longer has the next call both, and one that can wait calls only the inner door once that has let it in.
Planning in the dark worked out the link's state again for each relay, and after each failed dial. Doing so once cut the search's CPU there from 0.39 to 0.15 ms a second.

**How soon a return is noticed.** On LTE a home relay welcomes the device after 0.4 to 0.6 s at the median, and 1.6 s at worst. So the 4.6 s at full size were the relays' queues. No faster knock was tried.

## What went wrong

- A wake was taken for a return. At 4 kbit/s the roll and the search then ran one after the other, and wakes of 28 s never showed `saved`. A device that has just woken is in no crowd, and keeps its old way.
- Redialling at the first sign forgot which home relay was dead, and knocks were wasted on it. A device that still has paths only knocks.
- A thin link closed its guests for its first handshake at home. But a dial that has sat out a blackout makes any link seem thin, and a liar then had the one honest relay's dial closed. That now takes a link that was thin before, and a relay whose first minute is over.
- The liars' test also found an older fault. A knock that connected had every open path closed as silent, even a guest that had just opened and was sending the roster.
- Keeping the dark schedule 12 s ahead of its deadlines would allow a longer hold with no datagrams. It costs 30% more dials in the dark, and was not built.

## What stands in the way

- **The first minute has no slack.** A device that returns 45 to 57 s after its last roll is at its last moment, with all its dials open. Each that connects costs a relay an accept, and some a handshake.
- **While the roll is late,** P3 needs one or two datagrams a second from each device.
- **At 2 kbit/s** waiting mail moves after 36 s, as it did (120 real devices). One handshake takes 11 s of that link, a first contact about as long, and the second handshake comes between them.

**Tests.** `internal/endpoint/return_roll_test.go`, which has the liars too, and `TestADialCallsOneDoorOnceItKnowsWhichIsOpen`.
