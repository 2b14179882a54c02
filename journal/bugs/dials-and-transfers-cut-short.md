# Dials and roster transfers were cut short

Covers `roster-slow-proxy-hides-the-honest-relay`, `roster-second-address-never-tried-on-a-long-link`, `roster-long-roster-cut-off-in-transfer`,
`roster-link-slows-during-a-block`, `roster-one-lost-packet-costs-a-minute` and K21.

**Who found it.** An independent test of the 60 seconds, on real packets.

**How it showed.** Behind a proxy that takes 4 s, the one honest relay was never reached. One lost packet cost a minute. Phones were sent a 17 kB roster up to 17 times.

**Cause.** To save a blocked phone's bytes, a timer ended each dial after about one round trip, as measured on open links. That left out the proxy, the other
addresses, a lost packet, and a link that had changed. And only whole frames counted as life, so a relay in the middle of a long roster seemed dead.

**Fix.** The limit moved to where the packets are sent: it holds for each IP address's connection alone, and is 5 s, or 3 s on a thin link.
A relay that has claimed a roster is alive while its bytes come, and other handshakes wait for it for up to 20 s.

**Cost.** A phone that is blocked from every relay sends about five times as many first packets.

**On the way.** Longer dials sit out more of a blackout, and their time made a quick link seem thin. A dial that a later one has overtaken no longer times the link.

**Tests.** `longroster_test.go` in `endpoint`, `slowdial_test.go` in `fresh`, and `TestALimitOnConnectingLeavesASlowProxyItsTime`.
