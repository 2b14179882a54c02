# One seized relay could say that a device's queue was empty (D8)

**Found by** a review of the code. With twelve texts on a link that had slowed, the slowest burn took 169 s, against 82 s.

**Cause.** A check has no nonce, so a relay could answer it before it came. The device then repeated its mail into a full link.

**Fix.** With three paths or more it takes two relays' answers. A nonce would not bind a liar who claims to be of 3.0.0.

**Cost.** Repeats wait for the second quickest relay. A device with only two paths still believes one, or the other could stop it by silence. The burn's time was not measured again.

**Test.** `TestOneRelayOfThreeCannotSayThatTheLinksQueueIsEmpty`.
