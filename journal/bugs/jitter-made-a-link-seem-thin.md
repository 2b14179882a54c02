# Jitter made a link of 30 kbit/s seem thin

**How it showed.** With a round trip of 2 s, no datagrams and 60 relays, the one honest relay's roster took up to 66 s.

**Cause.** The rate comes from three handshakes, whose jitter passes for the time of their bytes. In 5 runs of 80 that gave about 1,000 bytes a second, and a thin link dials once in four or five seconds.

**What failed.** Letting such a link dial beside its datagrams passed those five seeds, and missed on the next that we met. A dial at a time corrects the rate too slowly.

**Fix.** Where a thin link's pace could not try every relay in time anyway, a link is thin only if a handshake's bytes take longer than its round trip. That is so with over eight other relays and no datagrams,
and with over 160 in any case. Forty seeds then took 33 to 52 s. A link of 5 to 10 kbit/s is now rushed in those cases until it is measured again, which was not tried on real packets.

With 60 relays and datagrams, a link that is misjudged still asks at the thinnest pace. So three lost datagrams at 30 kbit/s and 2 s missed the minute on one seed of 19, and the table now says 0.7 s.

## A slow roll caused needless datagrams

When a roll took 16 s, a device on a slow link asked some relays by datagram, in one run of 20 often enough to fail `TestFreshnessProofsThatStayLateStartNoRush`. It kept only three calls, and so dropped
late answers. And its second call waited 13 s, so it left together with the next round's. It now keeps eight, and waits 8 s at most. Forty seeds pass. With the shorter wait alone, 38 failed.
