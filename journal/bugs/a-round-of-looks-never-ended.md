# A round of looks never ended

**Who found it.** `Outages` 7900030 at cd69b8a9: a device looked up its own second slot every 10 s, for ever.

**Cause.** Its clock was 50 years ahead when a weekly round began, and was then put right. A round ends once each address has been looked at since it began, which no look could be.
The time of a restore had the same fault: every message would have caused a look.

**Fix.** Both times are brought back to the present whenever they lie in the future.

**Test.** `TestARoundOfLooksEndsThoughTheClockIsPutBackInIt`, and that seed.
