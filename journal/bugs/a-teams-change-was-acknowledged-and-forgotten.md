# A team's change was acknowledged, and then forgotten

D5, D6, K12. Found by a review of the code (D5, D6) and by the random test of teams (K12).

**How it showed.** A member went on posting to someone whose removal it had acknowledged, since that came ahead of its parent (D5). A camp dropped a list that it could not check (D6).
A farewell that overtook the first list was lost in a restart (K12).

**Cause.** A change waited only in memory, and was judged once. What could not be taken then was dropped. A want kept the lower of two versions, so it was met too early.

**Fix.** `endpoint/teams/news.go` stores a change with its ack, and judges it again at each new list. A look-up that fails is repeated. A manager's removal of a member counts
even before its parents have come. A manager's own list needs no look-up of its other signers. One sender's news rests in proportion to the work that it has caused.

**Cost.** A new table, of at most 8 MiB for one sender and 32 MiB in all, besides the shares of accepted teams' managers.

**A failed attempt.** At first any early removal counted at once, also one whose undoing came in the same message. The random forgers found that.

**Tests.** `team_order_test.go` in `internal/endpoint`, above all `TestEveryOrderOfArrivalGivesOneListThroughRestarts`.
