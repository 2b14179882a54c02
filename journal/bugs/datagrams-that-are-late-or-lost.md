# Datagrams that are late or lost can cost the minute

Covers `roster-one-late-datagram-slows-a-quick-links-search`, and the misses of `roster-one-honest-relay-on-a-lossy-thin-link`. The first is fixed. **The second is open**, with a test in `known_datagrams_test.go`.

## One relay's late answers

**Who found it.** An independent attack on [the rule for slowed links](a-slowed-link-was-swept-as-a-quick-one.md). It is older than that rule.

**How it showed.** Devices on quick links reached one relay that answered only datagrams, 4 s late, and then an honest one by TCP alone. 13 of 16 missed the minute.

**Cause.** A device with no path times its link by datagrams. So it took the link for a thin one, on which 57 dials take over four minutes.

**Fix.** A thin link whose one relay in reach is honest looks just the same, so the device still believes the datagrams. But while it has no path, and no connection has shown the link to be thin, it also
knocks at each silent relay every 45 s. A knock is a dial of one packet, ended after 950 ms. Two leave in a second, which is half of 2 kbit/s. None leaves while a claim is fetched or a queue drains.

**Tried first.** Believing only the answers of two cells. It gave way to two liars in the simulation, and slowed honest thin links. We measured on real packets, with 20 cells:

| Devices that missed the minute | Quick link, one late relay | 2 kbit/s, one honest relay by UDP alone |
| --- | ---: | ---: |
| Before | 13 of 16 | 12 of 80 |
| Two cells must agree | 0 of 8 | 5 of 32 |
| Knocks | 0 of 24 | 11 of 80 |

In each row, 32 of the thin links come from one workload, in which half had been quick until the block. There the old rule missed 2 and knocks 4. The other 48 had all been quick.
The counts are too small to rank the rules on thin links, but with two cells most waits there were longer.

**Tests.** `TestLateDatagramsDoNotSlowAQuickLinksSearch` and `TestALinkThatItsPathsHaveShownToBeThinGetsNoKnocks`. `TestARushOfDialsIsTakenBackWhenADatagramShowsAJam` took every dial for a handshake.
It keeps its limit for those that last a second, and has another for knocks.

**Cost.** 60 bytes for each silent relay every 45 s, on such a link.

**Not covered, by reading.** A knock fails where a connection takes over 950 ms to open. A liar can also hold knocks back with a large false claim, or by keeping a slow connection open.
The device then searches as on a thin link, which misses the minute if the honest relay takes only TCP.

## Losses on a thin link

**Who found it.** That script, in about one run of ten: one phone of 15 took 60.6 s, and once 64 s.

**Likely cause.** We have no trace of a miss. A pass over 60 silent relays takes 12 s at 2 kbit/s, and the first ends at 34 s. So the minute has room for two lost datagrams to the one honest relay, or fewer
if a piece is lost too. A link that falls to 2 kbit/s just as it is blocked missed it one time in five, with one relay in reach by UDP alone. Probably the device's own dials fill it until
that relay has answered. An earlier first pass would make that rarer, and nothing can rule it out.
