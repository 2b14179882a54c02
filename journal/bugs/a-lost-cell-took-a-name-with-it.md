# A lost cell took a name with it

Covers OP7.

**Who found it.** An independent test of the operator's tools.

**How it showed.** One desk enrolled someone while his home cell was cut off from the others. That cell was seized. No other desk could list or revoke him, and his phone worked.

**Cause.** The desk gave a first card to its owners alone, and left the other two keepers to them. A new store takes a keeper's silence for proof that a name has no card.

**Fix.** `enrol` and `redeem` give a first card to all three keepers, and write a pass only once two relays of each show it.

**Weighed, and dropped.** Two keepers of three. A country with two cells can be cut off and then seized, and the third cell would then deny the name with authority.

**Cost.** A desk uploads each first card to nine relays, and not three. While a whole cell is down, no name that it keeps gets its first pass: with up to three cells, that is every name.
Revocations and replacements do not wait.

**Tests.** `TestANameOutlivesAHomeCellThatWasCutOffWhenItWasEnrolled`. `TestAFirstCardGoesToItsOwnersOnly` asserted the old rule, and now allows the three keepers.
