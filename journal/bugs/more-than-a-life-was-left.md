# A disappearing message showed more than its whole life left

**Who found it.** `Harsh` seed 81041498, at 456cef3, and `Random` seed 85014935, at a4eea1a.

**How it showed.** After a reboot with a wrong wall clock, a timed message had 1.5 s more left than its whole life. Nothing was erased early.

**Cause.** A life is lengthened by the time that its first commit took, but the schedule's clock was stored only before that commit. A reboot that cannot trust the wall clock goes on from the stored clock.

**Fix.** The clock is stored again with the lengthened life. That costs one more small row in a commit that was made anyway.

**A wrong guess.** The first test passed without the fix, since it went through a start, which stores the clock itself.

**Test.** `TestNoMoreThanALifeIsLeftByTheStoredClock`. Both seeds pass with the fix.
