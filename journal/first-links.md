# Every device's first link goes before anyone's second

**Problem.** 250,000 and 500,000 devices that started within 16 s [never all connected](fleet.md#again-at-9be38f5-a-large-start-collapses).
A relay of two cores makes about 450 links a second, so a cell of 12,500 needs 28 s at best. For all that time most devices have one link
or none, and each took that for a fault. It tunnelled to the relays that were slow to answer, at two handshakes a tunnel, and dialled other cells
for a second way in. Those calls stood in the same line as the first links of others, who then swept in their turn.

`TestAFleetThatStartsAtOnceGetsItsFirstLinksFirst` shows it with 400 devices, priced as 12,500 a cell. A refusal costs a quarter of a handshake.

| One seed | All have a home link | All have three | Calls a device |
| --- | ---: | ---: | ---: |
| Every dial is equal | 317 s | 348 s | 111 |
| Busy relays put off the dials that can wait | 24.5 s | 58 s | 6.4 |

## The options

Only the last was built.

| Option | |
| --- | --- |
| A cell's own devices before sweeps | After a blackout a sweep's guest *is* the device's first link. And P3 rests on guests getting in. |
| No sweep while a home relay says "busy" by datagram | A captured home would say so for ever, and many networks pass no datagrams. |
| Resumed TLS sessions | A start has no session to resume, and a relay that restarts has lost its keys. Signatures are under half of a new link's cost. |
| Hold every caller in line, and refuse none | Wastes nothing, but 8,000 waiting handshakes are about 100 MB, and the caller cannot tell a line from a censor. |
| The device says which dials can wait, and the relay gives those an appointment | Chosen. |

The mark and the answer ride in the random bytes of the two hellos, so they cost nothing, pass through fronts, and show nothing to those who lack the roster.
A refusal is 43 bytes and one hash. Neither is proved. A flood that claims to be urgent gains nothing over one that says nothing, and a forged
refusal delays only a device that has a home link and fresh proofs, for two minutes at most.

On nine machines of two cores, with 12,500 devices to a cell, each relay then made 430 links a second until it had them all. It made no handshake in vain, and
refused each caller 0.7 times. In the whole start it carried two tunnels.

## Three more causes

- **The line was taken for the link.** A device timed its handshake to learn its link's rate, the wait in line included. The relay's hello now says how long that was.
- **A dial that sat out a blackout was taken for a round trip.** The device then believed in a thin link with a queue, and made no handshake for 5 s.
  It now dials once more to find out. In the simulation, priced as 40,000 devices, the last held the roster after 5.5 s in place of 11.9.
- **All devices told their new ranks at once** when a relay died. That was 25,000 frames.
  A large cell now spreads them, since a standby steps in anyway.

And when a cut site returned, its relays went on with 450 handshakes a second while frames on open links waited 8 s. Links timed out as fast as they were made.
A relay that is 50 ms behind with its open links now puts callers off.

## The door alone was not enough

With all that, at 0c9fa5b, 500,000 devices on 120 relays still collapsed. After a minute the relays held 2,800 to 9,500 of their 12,500 links.
Their machines had no idle time, at 30,000 to 40,000 packets a second each way, and devices' frames waited 6 to 20 s. Second links were put off,
but each door went on admitting about 300 *first* links a second. Their devices gave them up and called again. Three cells had not shown this,
since among few relays many frames share a packet. The lab's machines also ran out of UDP ports in that run.

So f8ea03f slows every handshake while a relay lags, to as little as an eighth of the pace. And a device that has been put off does not
hurry its first two proofs. With that, [200,000 devices on 48 relays](fleet.md#200000-devices-and-a-site-cut-off) started. We have no control
at that size and no second run of 500,000, so **it is not shown that this cures the collapse**.

Writing its test showed a fault in the first rule. A slow link makes one handshake at a time. A dial that could wait might connect first, be refused,
and still use up the turn. In the simulation, a 2G device's first link to a busy cell took 10 to 11 s, against 2.6 s to an idle one.
A refusal now gives the turn back, and it takes 3.4 to 4.5 s. Every run on real machines had this fault. It did not show at 2 kbit/s.

## The connect storm

This is the share of its rate that a cell keeps while many devices connect, against a target of 80%. Both are of a quiet machine, before f8ea03f.

| | 943b655 | 2beebe3 |
| --- | ---: | ---: |
| `overload.sh`, the worst 5 s of three runs | 74, 23 and 14% | 79, 51 and 86% |
| 6,000 devices, at 16,000 messages a second | 62 to 70% | 66 to 72% |
| The same, the p99 | 6.4 to 7.2 s | 2.2 to 2.7 s |

## Wrong guesses

- We blamed the new ranks for a p99 of 1.8 s after a burn. Once they were spread it was 2.1 s. The cause was that one relay told the roster to too many of its cell,
  and could not send that many packets. The old relays now share that evenly (f658336).
- We took a clean rehearsal on three cells as proof for forty, though [an earlier one](fleet.md#half-a-million-devices) had misled in the same way.
- We took the collapse for a regression, and looked for it by undoing changes. The rule was at fault in both versions.
- A first try on one machine showed "40 links a second" at once, with the relays idle. That was one kernel with 125,000 sockets on a busy machine, and we did not pursue it.
- Shaped links first got datagrams with a real socket each. A device that is cut off keeps 40 probes open, and 2,000 of them used up the machine's ports.

## Details that `docs/protocol.md` gave until 5.0.0

A device starts with handshakes to two home relays, and puts the third off if both are busy. It insists on one. A busy relay tells the others when to come back,
and the device waits up to two minutes, if it has a home link and fresh proofs. If its last round trip was a second or more, all else that a start tries waits that much longer.
