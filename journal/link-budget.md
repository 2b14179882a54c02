# One budget for a link

## The problem

At 2 s and 2 kbit/s a phone opened three handshakes at once. They overflowed the link's buffer, its timers
gave them up, and it began again: three of six phones had no mail after 150 s. With 60 relays its sweep
then filled the link too. [Real packets](packet-links.md) has all the figures of 1.0.0.

## Measuring a link that carries nothing yet

A dial's total time can't tell a slow link from a dead relay, so the host now reports when TCP has
connected, and lets the device say when the handshake begins. That time is the round trip. It also puts
a floor under the rate, since 120 bytes crossed in it.

| Option for the rate | Verdict |
| --- | --- |
| The best recent sample | A text on a fast satellite link reads as 1 kB/s, since its 400 bytes hide in the noise of 2 s. |
| **A range for each sample**: bytes over the time beyond the round trip, give or take the noise | The estimate moves only as far as it must. Small exchanges change nothing, and two slow ones in a row lower it. |
| The spacing of three answers that were asked for together | Used only for a first value after the round trip jumps. A radio that batches packets could make it far too high. |

## What each step did

Seconds, at 2 s and 2 kbit/s behind buffers of 1.5, 8 and 30 s, with 60 relays. One run each, on a busy machine.

| After | Mail at a start: median, worst | A burn, back from a break: worst | A chain of four: worst |
| --- | ---: | ---: | ---: |
| Handshakes in turn, and timeouts by rate (one cell: 15 s for all six phones) | 94, 149 † | | |
| A thin link ends one handshake before it dials for the next | 19, 35 | 132 | 136 |
| A slow answer has every path timed again; a neighbour's handshake is not cut at 8 s | 19, 25 | 22 | 38 |

† That workload slowed the link under open connections and then crashed the phones. The relays' kernels, which had
timed those connections on loopback, filled a 30 s buffer with retransmissions before the phone had started. The
workload now slows the link while the phones are down, so the first two rows differ in that too.

We found each cause in a log of every packet and frame of one phone. It was always the same loop: an answer
is late, the device sends more at the rate that it believes, and the queue makes the next answer later. Linux
repeats a SYN every second at first, so even a dial that nobody answers costs 360 bytes.

## A silent link in 30 s

| Option | An ordinary day | Finds |
| --- | ---: | --- |
| Each keep-alive asks the other two relays for an answer | 3.79 MB | a dead path or a dead relay |
| **Each relay sends a heartbeat, timed from the device's last request** | 3.22 MB | the same |
| A ping, and the kernel's count of unacknowledged bytes | not built; the same bytes | only a dead path, and none behind a proxy |

Those days polled two addresses over plain HTTP, at 0.53 MB each, while the target is for one HTTPS mirror. We took 3.22 for
a miss until the lab could serve one. An HTTPS address costs 0.38 MB, since HTTP/2 sends a repeated header as one byte.

An idle device's packets, from a capture. They come every 25.5 s, and a poll every second time. We found none to spare.

| | Bytes | TCP's acks | MB a day |
| --- | ---: | ---: | ---: |
| A request for a proof, and its answer | 93 + 109 | 52, or 104 if the answer is slow | 0.9 to 1.0 |
| The other two relays' heartbeats | 2 × 76 | 2 × 52 | 0.9 |

## A link that slows down under open connections

A chain of four neighbours broke P3 in 4 of 24 runs. A log of the first device's estimates showed why. Its kernel and the relays' still
repeat each packet after 200 ms, so the checks that time the link again take 10 to 26 s. Until one came back the device
believed in a fast link. It gave up two paths, and dialled them, two tunnels and a guest every 4 s. The SYNs alone were more than the link carries.

| After | Runs that broke P3 | Worst |
| --- | ---: | ---: |
| Three seconds with no answer to any check mean a slow link; no checks on a standing queue; a neighbour's oldest dial is kept; a roster goes to neighbours at once | 4 of 35 | 104 s |
| Behind such a queue a guest that has not connected holds back the next; a roster waits for the announcements before it | 1 of 35 | 63 s |
| The same, twice more, with two different changes to the probes | 0 of 35; then 2 of 35 on the code that we kept | 60 s; 77 s |

We guessed that a roster should go to a neighbour at once, to save a second at each hop. Behind a buffer of 1.5 s it then met the
announcements and was dropped, and TCP took 25 s to repeat it. So it now waits longer on a thin link, not less.

## What went wrong

- **A sleep became a round trip.** A connection that opened while the phone slept, or during a break, seemed to
  take a minute, and dials then waited for two. Five seeds in some tens of thousands broke P3 so. A round trip now
  counts as 3 s at most.
- **Overload looked like a thin link.** Lowering the rate whenever the round trip grew made sweeps start early, and the
  overloaded fleet of `TestAnOverloadedFleetRecovers` never recovered.
- **One quick landing kept a window small for good.** A part that another relay had already delivered was
  acknowledged in 20 ms, and all later parts seemed slow. The window now drains and times one again.
- **A guest could end a sweep** by answering and hanging up, since the next sweep began at the same relay. So could a
  stale guest's good proof. The tour now goes on from where it was, and a guest's proof does not stop the probes.

## The chain again

With 30 chains in a run, the same code took up to 60 s, or 106 s if the links slowed down just before the burn. Packet logs showed three causes:

- One dropped packet held up a neighbour's whole connection until TCP repeated it. Neighbours now offer a roster by datagram too.
- A device in the middle shook hands with four neighbours at once.
- The sweep kept a buffer of 30 s full. It now slows down while a queue stands.

The worst of 90 chains of each kind then took 51 and 59 s. The lone phones that missed the minute had a like cause:
dials, polls and datagrams collided in a buffer of 1.5 s, and a break made the device forget that its link was thin.
Questions that waited for the link also outlived the roster, so a phone that held a burn could still write to the burned relay 40 s later.

## Special cases

We switched off each of 305 conditions in `links`, `fresh`, `neighbours` and `probe` in turn, and no test failed for 161.
We wrote tests on `testkit/envtest`, and deleted the few cases that made no difference. About 30 still have no test; most are guards.

## What is left

- **A link that falls from 100 to 2 kbit/s under mail breaks P3.** A change of link is noticed when the round trip grows fourfold, and
  a trip counts as 3 s at most. So a fall from 700 ms is never noticed, and the device sends and dials at the old rate.
  Repeated requests, and two mirrors that each send the whole roster, then fill the queue. The table is of 50 such phones on socket links, one run each.

  | Attempt | Worst | Violations | With five times the mail | Why we dropped it |
  | --- | ---: | ---: | ---: | --- |
  | None | 79 s | 7 | | |
  | Measure again when a trip takes over 6 s | 70 s | 4 | 44 | Overloaded relays look the same, and `TestFreshnessProofsThatStayLateStartNoRush` fails. |
  | Also let only 12 s of requests go unconfirmed | 70 s | 5 | 19 | It adds 100 lines and mends neither run. |

  Both attempts are in 6879be6.

  We would next poll one mirror at a time while a queue stands.
- [The sweep's corners and costs](datagram-sweep.md).
- **Home relays that answer slowly on purpose** can make a link of 30 kbit/s seem thin, and so slow the device's probes.
  We did not measure that.
- **Two parts that leave together** overflow a buffer of 1.5 s at 30 kbit/s, and a text behind them waited 11 s for TCP.
  The window limits what is in flight, and does not space it out.

## Details that `docs/protocol.md` gave until 5.0.0

One ledger counts the bytes of every request, datagram, dial and handshake, until something that left no earlier is answered. After a rest, letters, look-ups and the first chunks wait while 4 KiB are unanswered,
unless the round trip is under 45 ms. Prompt answers then triple that in each round trip. Each kind may have one request out in any case. If checks to two home
relays stand in a queue, the bytes ahead of them set a ceiling on the link's rate. A thin link that has had such a queue gets 1 KiB, and no copies, for 3 min. A thin link's datagrams wait for
the ledger's bytes, and mail in both directions waits for them, for up to 40 s of each minute, except that of roll calls. A link that falls silent sends its datagrams at 2 kbit/s. If those pass on its network,
and there are at most 160 relays, its dials and most knocks wait until 52 s after the last roll. When a blackout ends, visits wait 3 s for the roll.

Handshakes take turns. What a relay sends besides mail and answers may take 1 kB/s, and a thirty-second to a quarter of the downlink. Past that the
device closes the link. A true letter that it already has, or must drop, counts as mail the first time on each link. If the excess can only be the
relay's own doing, the device stays away for 5 s to 10 min. Otherwise, or while it has no other home relay, it stays away for four times as long as the excess took the link.
