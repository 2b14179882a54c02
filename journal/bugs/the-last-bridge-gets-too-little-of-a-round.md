# The last bridge gets too little of a round

Found by an independent test of links and bridges. It is what [the longer rounds](rounds-too-short-to-reach-a-bridge.md) leave, and breaks promise 3.

**How it shows.** A phone's network comes back after a break with 30 kbit/s, a round trip of 2 s, and a silent first name server. The relays and its first two bridges are blocked.
None of five phones had a new roster after 80 s. With 3.0.0 all had it within 36 s, and with no bridge blocked within 37.

**Cause, by the code.** Bridges are called 3 s apart, after the direct call, but `rest` in `endpoint/ways/rounds.go` hangs up on all at once. So the third has about 5 s of the round's 13, and its look-up and connection need 9.

**Fix.** A round is 3 s longer for each further bridge.

**Tests.** `TestTheLastBridgeIsReachedSlowlyAfterABreak` and `cases/bug-ways-last-bridge-gets-too-little-of-a-round`.

The rounds have since been [taken out](a-break-shows-the-bridges.md). The tests stay.
