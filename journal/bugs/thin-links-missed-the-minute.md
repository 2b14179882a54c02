# Thin links missed the minute

Covers `roster-link-falls-to-2-kbit-with-mail-on-it`, `roster-one-honest-relay-on-a-lossy-thin-link`, K19, K20, K22, K25, K28, K33 and K41.

**Who found it.** Fleet runs and the audit of 2.0.0. An independent test of the 60 seconds showed K19 on real packets.

## Fixed

- **A link that falls to 2 kbit/s under mail** took 105 to 126 s. A packet trace showed the roster in the link's queue, due out at 31 s, on paths that the device had
  closed for silence at 5 s. A path that is given up now stays open to the keeper for a minute, or for 4 kB. It takes 30 to 37 s.
- **One honest relay and lost packets.** One pass of datagrams ended at 42 s, too late for a second. A thin link now has a keep-alive every 16 s, and ends its first
  pass at 34 s. That costs about 330 more bytes each way in 40 s. Dials also slipped in among the datagrams, and built a queue of 9 s that lost answers.
  They now wait for the pass, and datagrams leave room for the home relays' dials. If one datagram to a home relay has shown that they pass, each relay is asked four times first.
- **K22.** Over 32 cells a proof stood in for all visits. Each relay is now asked by datagram, if those pass and take under a quarter of the link: 100 bytes a relay in 40 s.
  Any other device now calls the roll, which relays answer at any size, and visits those that it lacks. No proof stands in for a visit any more. The first attempt had weighed only
  dialling every relay, which is more handshakes than relays can make. The roll costs each relay a key and a tag every 26 s for each such device, and was not measured over 33 cells.
  Relays of 2.0.0 ignore it there, so upgrade them first. `TestInARosterTooLargeForARollAProofSparesTheDials` asserted the bug, and is gone.
- **K41, a forged "busy".** The sweep never dialled a home relay, so one that was put off or resting went unheard. It now insists on it in time for the minute.

Tests: `thinlinks_test.go` and `roll_test.go` in `internal/endpoint`, and `TestEveryRelayIsAskedInTimeAndNoSoonerThanNeedBe`.

## Limits

These are N6 and N7. They are now [rows of a table](liars-cost-a-thin-link-more-than-their-bytes.md) in the threat model.

- **K20, liars.** A device must refute each false claim, and can't tell the honest one first. That is 335 bytes up, so 57 claims take 76 s at 250 bytes a second.
  Without the padding that keeps relays from amplifying a flood, the same bytes still come down. The root signs the roster's text, so no part of an update proves anything before the whole has come.
  A root-signed version in the first answer would make it 130 bytes down, or 30 s, after up to 22 s in which the device waits for a roll. That needs a second signature in every roster, and was not tried.
  As it is, the 38 s that are left refute 28 claims. The 75 s once measured at 30 kbit/s was not measured again.
- **K20, no datagrams.** A handshake is 1,150 bytes up, so 57 take 262 s at 2 kbit/s, and the 38 s allow eight. No order of dials can help, since nothing shows which relay is honest.
  Even a bare question over TCP, with no TLS, takes three packets of 176 bytes in all, and so 40 s for 57 with nothing lost and nothing fetched. It would also mark the traffic for a censor.

In both, receipts still need a freshness proof, and a short command shows nothing as saved before it has tried every relay.

Any loss can also drop every try. At 3% on 2 kbit/s that is now two lost datagrams to one relay, not one.

## Looked at, and not changed

- **K41, slow home relays** that hold their answers for 1, 3 or 8 s and drop the roll: 38 s at most in the simulation, with and without datagrams. That is now a test.
  A dead link still takes up to 46 s to close, but the sweep does not wait for it.
- **K25.** Letters in a tunnel left the device before it held the burn. They are packets in flight, which nothing can recall, and the device writes no more.
- **K28.** Any honest relay, mirror or neighbour that a device reaches gives it the roster first. So one that stays on the old roster has no honest path, and its mail waits, saved, at its new owners.
- **K33** did not show in 20 simulated runs: two photos and a long text at 64 kbit/s ended in 58 s at most, and a text waited 3.5 s after the rate fell to 10 kbit/s. It was not tried on real packets.
