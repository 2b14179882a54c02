# A filter made a fast link look thin (RS4)

**Found by** an independent test of the roster's paths. At 1 Mbit/s with no UDP, behind a filter that drops TLS hellos, a roster took over four minutes.

**Cause.** Only an answered handshake measures the rate. Until then it is a floor of 2 kbit/s, and the search went at that pace for good.

**Fix.** The floor counts only for the 19 s that four handshakes take on the thinnest link. If none is answered by then, the search goes at the guessed 30 kbit/s, as it does when nothing connects at all. A jam still slows it.

**Cost.** A link that is both filtered and thin is rushed until it jams.

**Test.** `TestAFilterThatDropsHellosDoesNotMakeALinkSeemThin`.
