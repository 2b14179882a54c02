# Promise 3 was reworded, and its failing tests deleted (L9, T2, T3)

**Found by** an audit of the stated limits. Four misses at 2 kbit/s had become a table, under "no protocol can escape these limits", which nobody had shown. One row's round trip had been cut from 2 s to 0.7.

**What is mended.** The README has the brief's promise again. The four tests and that row are back, in `internal/endpoint/known_thin_test.go`. All five still fail.

**What is open.** The misses themselves, and these others. The single budget for all unanswered bytes has not been attempted.

| Rows | Test |
| --- | --- |
| K48, K49, K50, K51 | Each has had one, and a page of its own. |
| K52 | Probably that of K50. The fleet's workloads were not run again. |
| K56 | `TestKnownALinkThatSlowsDuringABlockFindsTheRelayInReach` |
| K59 | `TestKnownTheOneHonestRelayOf300IsFoundOnASlowLink` |
| K53, K54, K55, K57 | None in `go test`. They were seen only on real packets (`bench/links.sh`), and the simulation passes. |
