# Her timers missed her other device

**Found by** an independent review: `v5-review-a-new-laptop-ignores-the-timer` and `v5-review-her-team-timer-misses-her-laptop`.

**How it showed.** A text from a new laptop stayed there although the conversation had a timer. Her own timer in a team did not cover posts from her laptop.

**Cause.** Nothing told a new device of earlier timers, or any sibling of a member's own timer.

**Fix.** A device restates each timer to a sibling that joins, and her own timer in a team to all siblings. That costs one notice for each timer.

**Test.** `TestHerTimersHoldForWhatSheWritesOnAnotherDevice`.
