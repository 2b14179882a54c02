# A removed relay could wait minutes for the roster

**Who found it.** A run of 30,000 fresh seeds: `Random` 67009354.

**How it showed.** A relay was down while its cell was replaced twice, and every relay that it knew was destroyed. It got the newest roster after 127 s, and its cell was not safe to burn until then.

**Cause.** Every 10 s each heir dialled one awaited relay, chosen by chance. Most of those were destroyed ones whose hand-over the heirs had not heard, so the one that ran could be missed for any length of time.

**Fix.** An heir dials up to 32 at once, in turn. The longest list that a roster holds takes 100 s.

**Cost.** Up to 32 dials every 10 s to addresses that no longer answer, where there was one.

**Test.** `TestARelayThatSleptThroughItsRemovalIsFoundAmongManyDeadOnes`.
