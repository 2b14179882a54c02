# Jitter excused a silent relay

**Found by** `TestASilentLinkIsGivenUpInThirtySecondsOnSlowLinksToo`, which failed in 4 of 40 seeds. An unrelated change made seed 1 one of them.

**How it showed.** At a round trip of 2 s, a device kept a silent home relay for more than 30 s.

**Cause.** A check that goes unanswered is excused if another relay took longer than the retry timeout over its own. On so long a link, ordinary jitter did that.

**Fix.** The other relay must have taken an eighth longer than the timeout (`unanswered` in `endpoint/links/silence.go`).

**Test.** The same one, which now passes all 40 seeds.
