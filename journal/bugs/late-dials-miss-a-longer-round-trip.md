# Late dials miss the minute if the round trip grows

This is open. It came with 4dd23fac ([a link that may have slowed](../a-link-that-may-have-slowed.md)), whose entry foresaw it.

**How it shows.** In the simulation, with 60 relays, a device on LTE loses UDP and all relays but one, just after a roll. That relay alone has a burn. At the same moment
the round trip grows from 60 ms to 2 s, and the rate stays at 8 Mbit/s. Each cell gives the late runs of 24, and the range of the times.

| Round trip after the block | Packets lost | Just before 4dd23fac | At 23e60a29 |
| --- | --- | --- | --- |
| 2 s | 3% | 0; 41.7 to 47.9 s | 24; 61.2 to 64.1 s |
| 2 s | none | not run | 24; 60.8 to 62.7 s |
| 60 ms | 3% | 0; 36.0 to 40.7 s | 0; 55.7 to 56.2 s |
| 60 ms | none | not run | 0; 55.7 to 56.1 s |

So the longer round trip is enough, and loss adds little. The roster came in every run. None of this was run on real packets.

**Cause.** This is from the code, and no run was traced. Datagrams passed until the block, so the device leaves the silent link to them and holds its dials back. `rushDue`, in
`internal/endpoint/fresh/caution.go`, times the dials to end at 57.5 s by the round trip that was last measured. Nothing has answered since, so that is still LTE's.

**Tried.** With the dials 4.6 s sooner, all 24 runs were in time. But they then filled a link that had fallen to 2 kbit/s, where the search by datagram needs up to 58 s, and
`TestTheOneHonestRelayIsFoundOnALinkThatFellAsTheOthersWereBlocked` failed. That was taken out. The two cases need the same last seconds, so one of the searches must get shorter.

**Test.** `TestKnownTheOneHonestRelayIsFoundByDialIfTheRoundTripGrowsAsDatagramsAreBlocked`.
