# A backlog for a new phone never left a camp

Rows WAY1. Found by an independent test of camps and bridges, in 3.0.0.

**How it showed.** None of 70 texts reached a replaced phone in eight trips of a stick.

**Cause.** The inquiry into the former phone's acks asked 64 ids at a time, and kept its place in memory. Each swap is a new run, which dropped the
reply about the second batch. It also waited 30 s for a third owner, which no swap does.

**Fix.** A pouch asks up to 64 such questions for a name at once. Replies are matched to messages by id, the place is stored, and a carried question
is decided at once.

**Cost.** A few bytes in each addressee's row. The question's bytes are the same, in fewer trips.

**Test.** `TestABacklogFromACampReachesANewPhoneInThreeTrips`, and the storm `TestJourneys`.
