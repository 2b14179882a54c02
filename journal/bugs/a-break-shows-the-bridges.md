# A break or an overload shows a phone's bridges (K42, K26)

**A stated limit,** in [Bridges](../../docs/bridges.md). Found by [a second look at the ways](../ways.md).

**Cause.** A phone cannot tell a block from a break that its system does not report, or from relays that have all stalled. It tries its bridges, and one of those calls can be the first packet to pass when the network is back.

**A failed attempt,** from 719f2f64 on. A phone to which nothing answered called its bridges only in rounds that were 16 s apart. Each followed a fresh direct call, and ended by hanging up, since the system repeats
an unanswered call. An independent test of links broke promise 3 with each length of round, so we took the rounds out again.

| Round | Breaks of 200 that end with a call to a bridge, simulated | What then missed the minute, if the break ended in a block |
| --- | ---: | --- |
| 3 s | 16 | A slow name server, or a link that came back slow |
| 13 s | 32 | Both, if only the last bridge was open |
| 19 s | 58 | That case at a round trip of 5 s, in 8 seeds of 30 |
| No rounds | 132 | None of those |

**Proof that it cannot end wholly.** Take two networks, in which a phone's every packet to a relay or a mirror is dropped from the same moment. In the first a censor does that, a bridge is open, and a burn is published.
Promise 3 requires a first packet to a bridge at some time *t* within the minute. The second has a break that drops everything, and ends just before *t*. Up to *t* the phone has received the same in both, so it sends that packet in both.
In the second it passes, on a network that blocks nothing. So no phone keeps promise 3 and also never calls a bridge on an open network. A stall of all relays is alike, beside a censor that lets connections open and then drops them.
A call to a third party does not help, since the censor may drop that too. A design can only make the chance smaller, as the rounds did, so this is a limit.

**Tests.** `bridges_break_test.go` in `internal/endpoint`. `TestAStallOfAllRelaysIsTakenForABlock` holds the other side of the proof. It replaces two tests that asked for the impossible.
