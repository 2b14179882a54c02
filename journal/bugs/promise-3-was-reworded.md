# Promise 3 was reworded, and its failing tests deleted (L9, T2, T3)

**Found by** an audit of the stated limits. Four misses at 2 kbit/s had become a table, under "no protocol can escape these limits", which nobody had shown. One row's round trip had been cut from 2 s to 0.7.

**What is mended.** The README has the brief's promise again. The four tests and that row are back, in `internal/endpoint/known_thin_test.go`. One now passes.

**What is open.** None of the others has been shown to need more bytes than the link carries in a minute, so none is a stated limit.

| Rows | State |
| --- | --- |
| K50, K52 | [Mostly fixed](mail-filled-a-link-that-had-slowed.md), by one ledger of unanswered bytes. |
| K53, K59 | [Fixed](the-search-jammed-its-own-link.md). |
| K48, K54, K57 | [Open](a-link-that-slows-as-it-is-blocked.md), each with a test. |
| K49 | [Open](a-link-that-slows-after-the-last-roll.md), with a test. |
| K51 | [Fixed](two-bridges-that-lead-only-to-liars.md). |
| K55 | It did not show again: 54 s on real packets. Both late runs had over a third of their packets delayed by the machine. `TestTheOneHonestRelayOf60IsFoundOnTheLinkThatIsPromised` holds it. |
| K56 | Open: `TestKnownALinkThatSlowsDuringABlockFindsTheRelayInReach`. Dials of 11 s, with rarer knocks, passed 8 seeds. But each sends seven packets in place of five, which would worsen K48. |
