# A cancelled text took her signed name with it

**Found by** the independent load, now `cases/load-mixed` (seed 6985930).

**How it showed.** She cancelled her first text to a colleague. He then saw her mail without the name that the desk had signed, which would have lasted a week.

**Cause.** The name goes with one message a week, and counted as shown once that message was stored.

**Fix.** When such a message is cancelled or given up, the next one carries the name.

The text that found his new phone lacked the name too (seed 4638106), since it was written for the old one. A notice now follows it with the name.

**Tests.** `TestACancelledTextDoesNotTakeTheDesksNameWithIt` and `TestTheTextThatFindsHisNewPhoneShowsTheDesksName`.
