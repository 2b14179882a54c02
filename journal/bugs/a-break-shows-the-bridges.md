# A break or an overload shows a phone's bridges (K42, K26)

**Open.** Found by [a second look at the ways](../ways.md).

**Cause.** A phone cannot tell a block from a break that its system does not report, or from relays that have all stalled. It tries its bridges, and one of those calls can be the first packet to pass when the network is back.

**Why there is no fix yet.** A fresh direct call ahead of each would only narrow the gap: the network can return between the two. Telling the cases apart takes a call to a third party, which a censor could block too.
This was reasoned, and nothing was built. `--only` does not hide the bridges either, but shows no relay beside them.

**Tests.** `TestKnownBridgesAreNotCalledAfterABreakThatIsNotReported` and `TestKnownBridgesAreNotCalledWhileTheRelaysStall`.
