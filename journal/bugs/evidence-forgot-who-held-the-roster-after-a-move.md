# `evidence` forgot who held a roster once her mailbox had moved

**Found by** an independent test of the operator's tools: `bug-ops-evidence-forgets-who-held-the-roster`.

**How it showed.** After a burn, a new cell took her mailbox. `evidence` said "not yet", and then gave the later time at which she reconnected.

**Cause.** Relays passed these times only within one cell's name.

**Fix.** They also pass them to a cell that was added since a listed removal, and a retired cell passes them to all. The new owner believes the later time of two relays of one cell, and only of a cell that can have been the name's home.
For a name that has no device now, `--json` gives `held` as null, not false.

**Cost.** While such a removal is listed, each older relay reads its register once for each link to a newer cell and each roster. Relays of 5.0.0 neither send nor take these.

**Test.** `TestEvidenceFollowsAMailboxToAnotherCell`.
