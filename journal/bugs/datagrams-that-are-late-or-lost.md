# Datagrams that are late or lost can cost the minute

Covers `roster-one-late-datagram-slows-a-quick-links-search`, and the misses of `roster-one-honest-relay-on-a-lossy-thin-link`. **Both are open**, with tests in `known_datagrams_test.go`.

## One relay's late answers

**Who found it.** An independent attack on [the rule for slowed links](a-slowed-link-was-swept-as-a-quick-one.md). It is older than that rule.

**How it showed.** Devices on quick links reached one relay that answered only datagrams, 4 s late, and then an honest one by TCP alone. 13 of 16 missed the minute.

**Cause.** A device with no path times its link by datagrams. So it took the link for a thin one, on which 57 dials take over four minutes.

**Why it is hard.** A thin link whose one relay in reach is honest looks just the same, and there a rush of dials would drown the datagram that brings the roster. Believing only two cells' answers
would trade one miss for the other. We did not try it, nor a single quick pass now and then.

## Losses on a thin link

**Who found it.** That script, in about one run of ten: one phone of 15 took 60.6 s, and once 64 s.

**Likely cause.** We have no trace of a miss. A pass over 60 silent relays takes 12 s at 2 kbit/s, and the first ends at 34 s. So the minute has room for two lost datagrams to the one honest relay, or fewer
if a piece is lost too. An earlier first pass would make that rarer, and nothing can rule it out.
