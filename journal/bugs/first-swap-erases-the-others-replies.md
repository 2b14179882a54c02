# The first swap erases the other members' replies

**Open.** Found by an independent test of the clients and connectors, in 3.0.0.

**How it shows.** A stick returns to a camp 8 days after it was posted. The first member to swap gets her mail, and the next gets none, on every
trip. His only sign is the warning that no reply has come for 36 hours.

**Cause.** `dropOld` in `endpoint/pouches/bags.go` drops each entry that was posted over 7 days ago, with replies that its member has had no chance
to take. It spares only the entry of the device that swaps.

**Script.** `cases/bug-ways-first-swap-erases-the-others-replies`.
