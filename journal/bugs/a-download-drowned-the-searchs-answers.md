# A download drowned the search's answers on a link that had fallen

**Who found it.** `TestABurnReachesAPhoneThatDownloadsOnALinkThatHasFallen`, once other changes had moved what its seeds draw. About one run in 80 had always been late.

**Cause.** The link had fallen to 2 kbit/s, and was not yet known to be thin. Each chunk that came asked for another, so the downlink's queue never emptied, and the answers to three passes of datagrams were dropped behind it.

**Fix.** While the search asks on a link that has fallen silent, chunks wait, until anything is answered promptly, or for 20 s.

**What remains.** None of 192 runs was late at first. With the other changes of that hour 5 were, by up to 34 s, so the rate has not been shown to fall.
In two that were traced, a knock's handshake or a rush of dials filled the link. That is [the known issue](mail-filled-a-link-that-had-slowed.md).

**What failed.** Giving each relay one more datagram once the link was known to be thin changed nothing.

**Test.** That test.
