# A root thief's date made the first letter after a gap `late`

**How it showed.** In Harsh 41100031 a phone sealed a letter under a thief's roster, whose relays gave it a date in 2100. Its recipient had been restored, and lacked the message before it.
The letter came in its place, and was marked `late`. Nothing was lost.

**Cause.** Such a date counted as a sign of age in any letter that does not name the last one shown. After a restore the next letter cannot name it, since it follows mail that only the lost store had.

**Fix.** The first letter since a restore is not late for that alone, if it follows mail that the store lacks. No relay has timed it, so it is marked `order_unknown`. Once other mail has been shown, the old rule holds.

Harsh 41107248 had the mirror case. The backup had taken mail under the thief's time, so the true date of the first letter after the gap was lower. That letter is now `order_unknown` too.

**Tests.** `TestALetterWithAThiefsDateIsNotLateForFollowingAGap` and `TestATrueLetterThatFollowsAGapIsNotLateForAThiefsDateBeforeIt` in `internal/endpoint/inbox`.
