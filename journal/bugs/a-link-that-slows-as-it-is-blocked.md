# A link that slows just as it is blocked (K48, K54, K57)

The fall and the token bucket have since been mended in the simulation, by [one budget for such a link](../a-link-that-may-have-slowed.md). The chain is open. The rest of this entry is older.

**Who found it.** An independent test of the threat model's table, with 60 real relays and phones behind links that carry packets.

**How it shows.** A link of 8 Mbit/s falls to 2 kbit/s and 2 s, and at the same moment every relay but one is blocked. Only that one
has the burn. Eight of 16 phones missed the minute, and the slowest took 95 s. Half of them were built without knocking, which made no
difference. In the simulation it takes 63 to 83 s. If the link falls a minute before the block, all of 32 phones were in time.

**Cause.** No relay has answered since the fall, so the device takes the link for a quick one. It sends about 200 datagrams and 57 dials
within seven seconds, which is far more than the link carries. The honest relay's datagram is dropped, or waits in that queue. Its
one late answer is not believed, since a liar could hold one back, and so the rush goes on.

**It had become longer.** Let the link fall just after a roll, and lose one datagram. Commit 971443d2 then took 54 to 68 s, and missed on seven seeds of eight. Two later rules for quick links made that 97 to 118 s:
a third and fourth datagram, and not believing one late answer. Each mends another miss, so both stay.

**What is mended.** A quick link that falls silent now begins its datagrams when the roll is due, at the thinnest link's pace. The repeats that do not fit leave at the last moment that suits a quick link
(`endpoint/fresh/caution.go`). Dials keep their time. The price is that a quick link which loses three datagrams takes 54 s, and not 44.

| In time, and the slowest | Before | Now | Presuming a jam |
| --- | --- | --- | --- |
| Simulated | 1 of 24; 98 s | 12 of 12; 46 s | 9 of 12; 80 s |
| The same, just after a roll and with one datagram lost | 0 of 24; 117 s | 3 of 12; 88 s | 0 of 12; 95 s |
| Real packets, with a buffer of 1.5 s | 7 of 30 | 10 of 30 | 8 of 20 |
| With one of 30 s, on an overloaded machine | 2 of 20 | 5 of 20 | |

In every real run some took over 100 s. Behind the deep buffer 18 did before, and 10 now. The simulation flatters the rule, since there a blocked dial costs nothing. On a real link the knocks take half of 2 kbit/s,
and the kernel's repeats of dials far more.

**What failed.** The last column took the link for a jammed one until 48 s after the roll, which also held back knocks and dials (bbdd4e2e, taken out in c2474fdb). It did no better, and slows the return from ordinary breaks.
Holding dials and datagrams while a claim is fetched had 9 of 20 in time, against 8.

**Why 68 s cannot come back.** A quick link must send four datagrams to each of 60 relays within the minute. Those are 50 s of the thin link, and the silence shows only after 26 s. So a device whose answer
has not come before they leave asks for the roster after 76 s at best. That does not prove that no design keeps the minute, since two passes and a fetch would just fit if nothing else were sent.

**The simulation's 12 of 12 was luck.** On fresh seeds some runs are late with no datagram lost, so that case is open too.

**Chains and throttles have the same cause.** On real packets, a phone in a chain of neighbours (K54) went on dialling, knocking and asking at about twice its fallen link's rate, so the roster met a full buffer at each hop.
Two runs took 59 and 62 s. A token bucket (K57) makes a link seem quick without any fall. The simulation shows both, now that its links can drop datagrams and charge for blocked dials.

**The ledger does not help.** It [learns from answers](mail-filled-a-link-that-had-slowed.md), and here there are none. So we tried to fit what a silent device sends into 2 kbit/s. These are the late runs of 16, with that simulation.

| | Token bucket | Fall and block |
| --- | ---: | ---: |
| As it is | 8 | 10 |
| Dials wait until 47 s, and all else waits while a claim is fetched | 4 | 6 |
| And knocks come only every 4 s | 0 | 2 |
| Only the knocks, and only while datagrams leave | 8 | 8 |
| All of it, but dials wait only once a datagram has been answered | 8 | 6 |

The third row is the lead to follow. We did not land it, since it brings every phone back from an ordinary break up to 4 s later. And by arithmetic, a link without UDP that falls to 30 kbit/s in a block would
then miss the minute. None of the rows was tried on real packets.

**The last row was [tried again](../thin-links-last-attempt.md).** It mended the token bucket, and harmed three other cases.

**Tests.** `TestTheOneHonestRelayIsFoundOnALinkThatFellAsTheOthersWereBlocked` and `TestTheOneRelayInReachIsFoundBehindATokenBucket`. For what is open,
`TestKnownARosterCrossesAChainOfNeighboursWhoseLinksHaveJustFallen` and `TestKnownARelayThatComesIntoReachIsFoundOnALinkThatFellDuringABlock`.
