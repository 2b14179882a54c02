# A phone that was restored while its mailbox moved reported no gaps

**How it showed.** The new owners listed no lost acks, since those were still on their way. Two such lists ended the survey for good, so a sender that wrote no more left no gap.

**Fix.** An owner marks its list as partial until it has all its answers. The phone uses such a list, but does not count it. It asks again at each start, and after 10 s and then ever more slowly, for as long as acks are kept.
Staying silent would have been simpler, but an owner whose cellmate is down never has all.

**Test.** `TestADeviceThatIsRestoredWhileItsMailboxMovesReportsItsGaps` in `internal/endpoint`.
