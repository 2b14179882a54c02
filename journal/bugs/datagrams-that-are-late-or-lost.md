# Datagrams that are late or lost can cost the minute (N10)

Covers `roster-one-late-datagram-slows-a-quick-links-search`, and the misses of `roster-one-honest-relay-on-a-lossy-thin-link`. The first is fixed. The second is a limit, in the threat model's table.

## One relay's late answers

**Who found it.** An independent attack on [the rule for slowed links](a-slowed-link-was-swept-as-a-quick-one.md). It is older than that rule.

**How it showed.** Devices on quick links reached one relay that answered only datagrams, 4 s late, and then an honest one by TCP alone. 13 of 16 missed the minute.

**Cause.** A device with no path times its link by datagrams. So it took the link for a thin one, on which 57 dials take over four minutes.

**Why it is hard.** A thin link whose one relay in reach is honest looks just the same, and there any more dials can drown the datagram that brings the roster. We tried two rules, and each traded one miss for the other.

- **Two cells must agree** before late answers count. It gave way to two liars in the simulation, and most waits on honest thin links were longer. It was never landed.
- **Knocks.** The device believed the datagrams, but also sent each silent relay one packet of a dial every 45 s, two a second. That withstood five liars in the simulation. It was landed, and
  taken back once an independent attack had tried links that fall to 2 kbit/s behind a deep buffer. Those need no liar, so they weigh more.

| Devices that missed the minute, on real packets | As it is | Two cells | Knocks |
| --- | ---: | ---: | ---: |
| A quick link, and one late relay | 13 of 16 | 0 of 8 | 0 of 24 |
| 2 kbit/s, and one honest relay by UDP alone | 2 of 32 | 5 of 32 | 4 of 32 |
| The same, on links that were all quick until the block | 10 of 48 | | 7 of 48 |
| Fallen to 2 kbit/s in a block, then honest relays by TCP alone; 8 s of buffer | 7 of 60 | | 15 of 60 |
| The same with 30 s of buffer | 46 of 60 | | 51 of 60 |

By reading, neither rule stops a liar that makes a large false claim, or keeps a slow connection open. The last two rows belong with [the link that drops nothing](a-slowed-link-that-drops-nothing.md).

**Fix.** A slow answer makes a link thin only if a cellmate's has been slow too. The threat model allows a liar in every cell, which is why two cells were not enough, but not two in one.
A link that is measured as thin already believes any answer, as before. `search_pace_test.go` has one liar, and one in every cell.

**Cost.** A link that falls to 2 kbit/s, and reaches one relay by UDP alone, no longer learns its rate from that relay. In eight simulated runs with 60 relays, a fall during a block took 9 to 36 s, as before.
A fall at the very start of the block missed the minute on the same 12 seeds of 20 as before, but six of those now take about 92 s and not 64. The rule was not tried on the real links of the table above.

## Losses on a thin link

**Who found it.** That script, in about one run of ten: one phone of 15 took 60.6 s, and once 64 s.

**Likely cause.** We have no trace of a miss. A pass over 60 silent relays takes 12 s at 2 kbit/s, and the first ends at 34 s. So the minute has room for two lost datagrams to the one honest relay, or fewer
if a piece is lost too. A link that falls to 2 kbit/s just as it is blocked missed it one time in five, with one relay in reach by UDP alone. Probably the device's own dials fill it until
that relay has answered. An earlier first pass would make that rarer, and nothing can rule it out.
