# A cell that was added kept two lost stores from their records (N38)

**How it showed.** `Harsh` 87002434 and 73006555: saved mail waited until the operator ran `republish`.

**Cause.** In the first, two relays of the only cell lost their stores, and the third still had every record. They would have gone by it, but that was allowed only in a network of one cell,
and a second had just been added. The new cell needed two relays that vouch, and so each cell waited for the other.

**Fix.** The rule asked whether there is another cell, and now asks whether one has more to tell. Once every relay of every other cell has offered its records, and every relay that has left one,
two lost stores go by the third. That trusts the third exactly as a lone cell does.

**What no fix can do.** In the second seed all three stores were lost. Then only a desk knows who is revoked, which is a limit of the threat model.

**Test.** The last checks of `TestOneCellmateCannotFillAStoreWhosePredecessorIsNoLongerListed`.
