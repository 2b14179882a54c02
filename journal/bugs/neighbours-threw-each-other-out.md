# Idle neighbours threw each other out for ever (RS8)

**Found by** an independent test of the roster's paths. Eighty laptops opened over 1,000 connections a minute to one neighbour.

**Cause.** Each visitor beyond 64 took the oldest one's place, and that one was back in a second.

**Fix.** A place changes hands once a minute at most. Any other newcomer stays for 20 s, to swap rosters. A caller whose links do not last waits up to about 20 s between them.

**Cost.** A neighbour without a place can get a roster that much later, if no datagram reaches it.

**Tests.** `TestACrowdOfVisitorsDoesNotThrowOutThoseWhoHaveAPlace` and `TestANeighbourThatKeepsHangingUpIsCalledLessOften`.
