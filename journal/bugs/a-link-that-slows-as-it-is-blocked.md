# A link that slows just as it is blocked

This is open.

**Who found it.** An independent test of the threat model's table, with 60 real relays and phones behind links that carry packets.

**How it shows.** A link of 8 Mbit/s falls to 2 kbit/s and 2 s, and at the same moment every relay but one is blocked. Only that one
has the burn. Eight of 16 phones missed the minute, and the slowest took 95 s. Half of them were built without knocking, which made no
difference. In the simulation it takes 63 to 83 s. If the link falls a minute before the block, all of 32 phones were in time.

**Cause.** No relay has answered since the fall, so the device takes the link for a quick one. It sends about 200 datagrams and 57 dials
within seven seconds, which is far more than the link carries. The honest relay's datagram is dropped, or waits in that queue. Its
one late answer is not believed, since a liar could hold one back, and so the rush goes on.

**It has become longer.** Let the link fall just after a roll, and lose one datagram. Commit 971443d2 then took 54 to 68 s, and missed on seven seeds of eight. All eight now take 97 to 118 s.
Two rules for quick links cost that: without the third and fourth datagrams it takes 66 to 95 s, and if one late answer is also believed, 64 to 68 s. Each rule mends another miss, so both stay.

**Why it is not fixed.** A quick link that passes no UDP needs that rush, and until a relay answers it looks the same.

**Leads, not tried.** Only the last 128 datagrams keep their sockets, so repeats push out the first questions, whose answers would come soonest.
And routine visits could wait while a claim is being fetched.

**Test.** `TestKnownTheOneHonestRelayIsFoundOnALinkThatFellAsTheOthersWereBlocked`.
