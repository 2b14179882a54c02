# A link that slows just after the last roll (K49)

This is open. A part that knocking added is fixed.

**How it shows.** In the simulation, with 60 relays, LTE falls to the link that a row of the threat model's table names. It does so just after a roll. The home relays withhold
the next, and one relay of another cell alone has the burn. Each figure is the runs of eight that took 61 s or more, and the slowest.

| Row | Falls to | At 971443d2 | Now |
| --- | --- | --- | --- |
| Nobody lies | 2 kbit/s | 0; 57 s | 0; 46 s |
| One datagram is lost, and the others are [blocked](a-link-that-slows-as-it-is-blocked.md) | 2 kbit/s | 7; 68 s | 6; 88 s |
| Three are lost, likewise | 30 kbit/s | 8; 132 s | 0; 54 s |
| One relay in each cell lies | 4 kbit/s | 3; 72 s | 4; 65 s |
| All others lie | 16 kbit/s | 0; 58 s | 0; 57 s |
| No UDP | 30 kbit/s | 4; 69 s | 3; 80 s |

**Cause.** The table's rates leave little room. A link that has changed gets its first rate from the spacing of three short answers, and on a round trip of 2 s that is mostly jitter.
A link of 16 kbit/s was usually taken for 2 to 10, and claims were fetched at that pace. We traced only that row.

**The part that is fixed.** Knocking asks the other paths half a second after the first is late, and that half second passed for the time of the answers' bytes. Answers that were asked for apart are now
asked for once more, together. With all others lying, 6 runs of 52 missed at 971443d2, 16 with knocking, and 1 now. It was not tried on real packets.

**What failed.** Suspecting liars after one false claim, and not three, changed nothing. Timing only the two answers that were asked for together cut the misses in 16 runs from 8 to 6.

**Three more causes.** A link that was quick at the last roll waits 36 s for the next, as overloaded relays look the same, where a slow one begins its visits after 25. Without UDP, a link that seems thin
spends 12 s on datagrams before its first dial measures it. And if it falls between two keep-alives, one path's old round trip can hide the fall altogether.

We had a link that turns slow send its home relays a datagram at once, and stop waiting unless one came back quickly. With a liar in each cell, with all lying, and without UDP, that cut the misses from 39 of 108 runs to 4 of 72.
But an overloaded fleet then never recovered (`TestAnOverloadedFleetRecovers`), so it went out again (bbdd4e2e, c2474fdb). Going by a prompt freshness proof spared that fleet, and left 20 misses in 72.

**Without UDP it is now nearer.** A link that turns thin sends its home relays a datagram at once, and if none is answered its dials no longer wait for the pass. At 30 kbit/s the median fell from 70 to 62 s, and the slowest from 76 to 68.

**A dial no longer waits for an unrelated event.** The search could oversleep the time of its next dial. Without UDP, mending that cut the late runs from 11 of 48 to 6, and the slowest from 69 to 65 s.
[Timing a bare connection](../thin-links-last-attempt.md) did more, but harmed overloaded fleets.

**It is now rare.** A link that has turned thin waits 32 s for the roll, and a slow one without UDP no longer than usual. [The figures](../a-link-that-may-have-slowed.md) have the runs that are left. In those that we traced, jitter had made the link seem far quicker or thinner than it was.

**Tests.** `TestAnswersThatWereAskedForApartAreAskedForAgainTogether`, and `TestKnownTheOneHonestRelayIsFoundOnALinkThatFellAfterTheLastRoll` for what is open.
