# Two late welcomes made a link seem thin for good

**Who found it.** An independent test of the threat model's row for no UDP: 60 real relays, one of them honest, and phones behind
an HTTP proxy on links of 30 kbit/s and 2 s. Of 140 phones, 16 missed the minute. They dialled three relays in ten seconds.

**Cause.** In the traces, the uplink's rate fell from about 5,000 bytes a second to 362 as the home links opened, and stayed there, since an idle
device measures it only by handshakes. That is the rate of a Welcome that comes one round trip late. Our proxy left Nagle's algorithm on,
which is the likely reason. Two lost packets would do the same.

**Fix.** A handshake's second round trip sends at most twice the bytes of its first. If it is slower than that explains, by over half a
round trip, one round trip is taken off before it counts towards the rate. A link that really is thin is slow in both. Afterwards none of 64 phones missed the minute.

**That was not enough.** The test passed its eight seeds, and failed 2 of 48. Jitter in the first round trip had hidden the wait in the second. Now any second round trip
that is long enough to hold such a wait is doubted too.

**Test.** `TestWelcomesThatComeARoundTripLateDoNotSlowTheSearch`, whose 32 seeds include those two.
