# Promise 3 was reworded, and its failing tests deleted (L9, T2, T3)

**Found by** an audit of the stated limits. Four misses at 2 kbit/s had become a table, under "no protocol can escape these limits", which nobody had shown. One row's round trip had been cut from 2 s to 0.7.

**What is mended.** The README has the specification's promise again. The four tests and that row are back, in `internal/endpoint/known_thin_test.go`. One now passes.

**What is open.** None of the others has been shown to need more bytes than the link carries in a minute, so none is a stated limit.

| Rows | State |
| --- | --- |
| K50, K52 | [Mostly fixed](mail-filled-a-link-that-had-slowed.md), by one ledger of unanswered bytes. |
| K53, K59 | [Fixed](the-search-jammed-its-own-link.md). |
| K48, K54, K57 | [Only K54 is open](a-link-that-slows-as-it-is-blocked.md). |
| K49 | [Open](a-link-that-slows-after-the-last-roll.md), with a test. |
| K51 | [Fixed](two-bridges-that-lead-only-to-liars.md). |
| K55 | It did not show again: 54 s on real packets. Both late runs had over a third of their packets delayed by the machine. `TestTheOneHonestRelayOf60IsFoundOnTheLinkThatIsPromised` holds it. |
| K56 | [Fixed](../a-link-that-may-have-slowed.md), by dials of 11 s on a network that is known to pass no datagrams. |
| L9, three datagrams lost at 30 kbit/s | Fixed. Jitter made 3 links in 100 seem thin, and any thin link was paced as one of 2 kbit/s. While no relay is heard, datagrams now take half the measured rate, if that is more. `TestASlowLinkThatLosesThreeDatagramsGetsTheRosterInAMinute`, and 200 seeds under the tag `long`. |

**The rest of L9** is at 2 kbit/s, which carries 15,000 bytes a minute each way. Each case was measured again, and no fix was built.

| Case | Today's bytes | Why it is neither fixed nor a limit |
| --- | ---: | --- |
| Three datagrams lost: 71 to 82 s | 12,800 | It fits only if the search begins within about 4 s of the last roll, so the link would do little but ask. |
| All others lie: 95 to 108 s, or 12 minutes if they also forge on links | 19,100 | It needs shorter claims, or requests without padding, and so a new form of datagram. |
| No UDP | 65,600 | It needs a question over bare TCP, which a reverse proxy would not pass, and a censor could pick out. |
