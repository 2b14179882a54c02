# With a courier who had no copy

Rows WAY13. Found by an independent test of camps and bridges, in 3.0.0.

**How it showed.** Five messages had the note, and two arrived.

**Cause.** Each pouch replaces the last, and notes were only ever added.

**Fix.** Before a pouch leaves, the note is taken from every message that is not in it. It also goes once the courier's 7 days are over.

**Cost.** With two carriers, a message that only the earlier one has shows no note.

**Test.** `TestOnlyMailInTheCouriersPouchIsWithACourier`.
