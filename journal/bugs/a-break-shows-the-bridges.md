# A break or an overload shows a phone's bridges (K42, K26)

**Open.** Found by [a second look at the ways](../ways.md).

**Cause.** A phone cannot tell a block from a break that its system does not report, or from relays that have all stalled. It tries its bridges, and one of those calls can be the first packet to pass when the network is back.

**A failed attempt,** from 719f2f64 on. A phone to which nothing answered called its bridges only in rounds that were 16 s apart. Each followed a fresh direct call, and ended by hanging up, since the system repeats
an unanswered call. An independent test of links broke promise 3 with each length of round, so we took the rounds out again.

| Round | Breaks of 200 that end with a call to a bridge, simulated | What then missed the minute, if the break ended in a block |
| --- | ---: | --- |
| 3 s | 16 | A slow name server, or a link that came back slow |
| 13 s | 32 | Both, if only the last bridge was open |
| 19 s | 58 | That case at a round trip of 5 s, in 8 seeds of 30 |
| No rounds | 132 | None of those |

**Why it cannot end wholly.** Until its first call to a bridge, a phone sees the same in a block, in a break, and while all relays stall. Promise 3 requires that call within the minute in a block. So it is also made in the other two,
and a break can end at that very moment. Only a call to a third party could tell them apart, and a censor could block that too.

**Tests.** `bridges_break_test.go` in `internal/endpoint`. Still expected to fail: `TestKnownBridgesAreNotCalledAfterABreakThatIsNotReported` and `TestKnownBridgesAreNotCalledWhileTheRelaysStall`.
