# A break or an overload shows a phone's bridges (K42, K26)

**Open in part.** Found by [a second look at the ways](../ways.md).

**Cause.** A phone cannot tell a block from a break that its system does not report, or from relays that have all stalled. It tries its bridges, and one of those calls can be the first packet to pass when the network is back.

**Fix.** A phone that has not needed its bridges, and to which nothing answers, calls them only in rounds that are 16 s apart (`ways/rounds.go`). Each follows a fresh direct call, and ends by hanging up, since the system repeats
an unanswered call. When the direct way answers, the phone starts afresh as on a new network. Of 200 simulated breaks of one to three minutes, 58 now end with a call to a bridge, against 132 before. That counts the system's repeats.

**Cost.** A block that begins during a break is passed up to 17 s later, or after some minutes if a connection then takes over 13 s.

**A wrong guess.** We first reasoned that a fresh direct call would change little, and built nothing. Then rounds lasted 3 s, which showed a bridge in only 16 breaks, but an independent test of links found that a slow name server or link then hid the bridges for minutes. Rounds of 13 s still left the last of three bridges too little. So they last 19 s, and the new test requires quiet for a quarter of a break, not half.

**Why the rest stays.** Until its first call to a bridge, a phone sees the same in a block, in a break, and while all relays stall. Promise 3 requires that call within the minute in a block. So it is also made in the other two,
and a break can end at that very moment. Only a call to a third party could tell them apart, and a censor could block that too.

**Tests.** `bridges_break_test.go` in `internal/endpoint`. Still expected to fail: `TestKnownBridgesAreNotCalledAfterABreakThatIsNotReported` and `TestKnownBridgesAreNotCalledWhileTheRelaysStall`.
