# The sweep asks by datagram

## The problem

P3 gives a device 60 s to find one honest relay among 60. It learns that its home has gone quiet after
about 30 s, so the search has the other 30. A link of 2 kbit/s carries 7,500 bytes in that time.

## The options

| | Bytes up for each relay | 57 relays at 2 kbit/s | At 30 kbit/s | |
| --- | ---: | ---: | ---: | --- |
| Paced handshakes alone | 1,150 | 262 s | 17 s | Arithmetic. It needs nothing but TCP. |
| A datagram, which the relay answers with the size of what the device lacks | 52 | 12 s | 0.8 s | The update follows in pieces. Each request is padded to its answer's size, so a forged source gains nothing. |

**We use both.** A relay that answers a datagram is spared the dial, and a silent one is dialled, since many
networks pass only TCP. We did not run handshakes alone on real packets with 60 relays: six fit into the time.

The search by itself, at a round trip of 2 s, with the honest relay asked last
(`go test ./internal/protocol/probe -v -run OneHonest`, in virtual time):

| The other 59 | 2 kbit/s | 30 kbit/s |
| --- | ---: | ---: |
| are silent, or have nothing newer | 18.9 s | |
| the same, and the whole roster must come | 36.9 s | |
| claim an update as large as the true one | 83.5 s | 8.6 s |
| claim the largest that is fetched | | 5.2 s |

The smallest claim is fetched first, so a liar gains nothing by claiming more.
[Performance](../docs/performance.md#rosters-on-thin-links) has whole devices on real packets.

## Liars at 30 kbit/s

One run had taken 61 s. The probes began as late as let the *questions* end by 42 s, which left no time to refute
59 claims. Meanwhile the sweep dialled guests at the link's full rate too, and their late handshakes made it seem
thin: in the simulation the estimate fell from 3,784 to 250 bytes a second.

| Change | The simulation's worst seed | Real packets: median and worst of the slowest phone in 12 runs |
| --- | ---: | ---: |
| Before | 58 s | 45 s, 51 s |
| **Start early enough to fetch every claim** | 58 s | 38 s, 59 s; and 38 s, 43 s |
| Keep the probes' first rate for 30 s | 60 s | 40 s, 44 s; dropped |
| No dials for the probes' first two round trips | 39 s | dropped: it delays by 4.5 s a device whose datagrams are blocked |
| **No dials while the first claims are fetched** | 54 s | 36 s, 48 s |

## The corner that is left

**59 liars at 2 kbit/s.** A claim can be refuted only by fetching it. That is a probe and a padded request, 52 + 283 bytes, and
59 of them take 79 s of a link that carries 250 a second. With the 30 s before the search that is 110 s. P3 holds
against about ten liars at that rate, by the same arithmetic. Claims that agree now share their pieces, which spares
honest relays' bytes, but each liar can make its own claim. On real packets the median is 110 to 170 s, by the buffer.

**59 liars at 30 kbit/s** still beat a phone now and then. On 31a62e6 the median was 29 s, but the slowest of 21 phones took 67, 55 and 75 s in
three runs. On an overloaded host it took 105, 44 and 123 s. In one slow phone's packets, the liars' TCP connections
sent it up to 50 kB in 4 s, where the link carries 15. Most datagram answers were dropped meanwhile. In the slow phones' logs the measured rate
then fell to a thin link's, and the honest relay seemed silent or false, so its next turn came too late.

We tried five changes, each in one or two runs of 84 phones on a busy host, and kept none. Without them 4 and 3 phones missed the minute.

| Change | Phones that missed it |
| --- | ---: |
| No dials, or none to claimants, while a claim is in its first round | 12 or more |
| None to claimants, and the search keeps its first rate for 30 s | 6 |
| Six rounds of fetching in place of three | 3 |
| Six rounds, and the first rate | 3 |
| Six rounds, and ten questions once liars are suspected | 9 and 5 |

We would next limit what a relay can send before it has proved a claim, with a small receive window.

[The roll](roll.md) closed the other corner, in which stale relays gave valid proofs and no search began.

## What a search costs a day

**Blocked from everything**, a device spent 30.9 MB, of which SYNs to relays took 24. Linux repeats a SYN every second, and
we found no socket option that stops it. So a repeated dial is now closed once the link's last measured round trip has passed,
which on most links is before the first repeat. Every sixteenth waits for the slowest link.

| MB a day | Before | Now | Least possible |
| --- | ---: | ---: | ---: |
| SYNs to relays | 24 | 8.5 | 5.4 |
| Datagrams | 6 | 6 | 4.6 |
| SYNs to a mirror | 1.4 | 1.6 | |

Those are from captures, and the lab's meter reads 15.5 in all. The target of 10.5 is missed. A path may open to any one relay, by
either protocol, so each needs one SYN and one datagram every 58 s. That is 10.0 MB before the mirror, and leaves 2 s to
fetch the roster. Datagrams alone would meet the target, and miss every network that passes only TCP.

The short dial has a price. Suppose that the link slows down during the block, only TCP passes, and only one relay opens.
Then the device may need 16 minutes to find it.

**Kept from a roster that all 60 relays have**, it fetches each claim and dials each claimant. A round costs 0.25 MB, and
the gap between rounds grows fourfold, to six hours. The first six minutes took 0.76 MB, and the next six ran at 2.8 MB a day.
So we expect about 6 MB on the first day; the longest run was 12 minutes.
