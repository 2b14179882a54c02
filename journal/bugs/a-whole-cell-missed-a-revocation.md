# A whole cell that was down took a revoked phone's mail

**Who found it.** A lead from a review of [the fix for one relay](revoked-phone-writes-through-a-relay-that-was-down.md).

**How it showed.** A phone was revoked while all three relays of another cell were down. They returned together, and stored its next text.

**Cause.** A relay took any cellmate's offer for proof that it had every end. Only the cell before it in the roster offered ends on a new link, and the others did so by gossip, every 10 s.

**Fix.** Every relay offers its ends on each link that returns. A relay whose cellmate has also just started is not ready until two relays of each other cell have offered theirs
(`relay/replicate/outage.go`). It waits 2 s for a cell that has no link, and 10 s for one that has.

**What no design avoids.** A cell that is cut off from all who know cannot tell that from their being gone, and must go on serving then. `revoke` names its relays, and `status --check` fails until they confirm.

**Cost.** A cell that restarts whole serves a few round trips later, or up to 10 s later beside relays of 3.0.0. A relay that restarts alone waits no longer than before.

**Tests.** `TestAWholeCellThatMissedARevocationHearsTheOthersBeforeItTakesMail` and `TestAWholeCellThatRestartsServesThoughTheOthersAreDown`.

**A mistake.** At first any later word from a cellmate that had become ready ended the wait. That word comes without the ends that it has just learned.
