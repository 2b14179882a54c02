# Relays kept to an inner door that stalls

**Who found it.** An independent test of the operator's tools: `v5-ops-relays-keep-to-an-inner-door-that-stalls`.

**How it showed.** A filter dropped each connection to the inner port after 16 kB. Three minutes after a burn the replacement held none of 200 letters, though the outer doors were sound.

**Cause.** A caller rested the inner door only if it lost a handshake. This one always won it.

**Fix.** A link through the inner door that ends with a write unanswered for some seconds rests that door for ten minutes (`platform/live/dial.go`). The inner door is still called if the outer one is late.

**Cost.** After a relay's power cut or a break in a network, callers try its outer door first. If that is flooded, the dial takes a head start longer.

**Test.** `TestALinkThatEndsInSilenceSendsTheNextDialToTheOuterDoor`.
