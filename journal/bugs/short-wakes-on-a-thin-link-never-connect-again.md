# After one short wake on a thin link, the next ones get no mail

**Who found it.** An independent test of [the fix for restarts](restarts-put-off-the-search.md), on real packets. That fix caused it, so no release has it.

**The promise.** B2: saved mail reaches its recipient. A restart may cost only time.

**How it shows.** At 8 kbit/s with a round trip of 1 s and no UDP, a phone that wakes for 11 s gets its mail in the first wake. After one wake of 5 s, it got none in the next ten wakes of 11 s, and in another run none in eight.
With UDP, and a relay of another cell down, the mail came in the fifth wake.

**Cause.** `takeOver` in `endpoint/fresh/handover.go` holds handshakes back for 6 s after a thin run that had no proof. The held run then measures the link as thin, and ends before its proof too.
So `handOver` sets `thinFor` to three again, and each hold causes the next. The row stays for as long as any relay is unheard.

**Fix.** That fix is undone, so its bug is a known issue again. Late mail on an ordinary short wake is worse than a late roster on a phone that restarts every few seconds.

**What failed.** Taking out only the hold was not enough. Among 60 relays, at 2 kbit/s and without UDP, the next run's datagrams then filled its link. A text that takes one wake of 28 s had not come in ten.

**Test.** `TestAWakeThatWasTooShortDoesNotSpoilTheNextOnAThinLink`.

**Script.** `cases/bug-roster-short-wakes-on-a-thin-link-never-connect-again`, and the same with `DOWN=1`.
