# An inner door took another relay's port

**Fixed.** An independent test of the relays found it.

**How it showed.** Each of three machines had one relay at port 443 and one at 8443. While the second restarted, the first took 8443 as its inner door, and the second could never start again.

**Cause.** A relay tried its inner port every second, whatever the roster gave it to.

**Fix.** It opens no inner door at a host and port that the roster gives another relay, and the signer warns of such a plan. A refusal was the other way, but it would have stood between such a network and its next burn.

**What remains.** The roster cannot show that two host names are one machine, or where a spare listens.

**Test.** `TestARelayLeavesItsInnerPortToAnotherThatTheRosterPutsThere`. Script: `v5-core-inner-door-takes-another-relays-port`.
