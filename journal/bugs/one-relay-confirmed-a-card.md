# One relay could confirm a revoked card

**Cause.** Nearby mail shows when its sender's card was last confirmed. Any letter or ack that a relay had brought counted (8755065d), so a false relay could move that time past a revocation.

**Fix.** Only two relays' records count. The other mechanism is deleted. In a camp that is formed after the uplink has gone, each sender now shows as not confirmed until a courier has been, which is true.

**Test.** `TestMailThroughARelayConfirmsNoCard`.
