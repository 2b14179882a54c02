# A lost cell took a name with it

Covers OP7.

**Who found it.** An independent test of the operator's tools.

**How it showed.** One desk enrolled someone while his home cell was cut off from the others. That cell was seized. No other desk could list or revoke him, and his phone worked.

**Cause.** The desk gave a first card to its owners alone, and left the other two keepers to them. A new store takes a keeper's silence for proof that a name has no card.

**Fix.** `enrol` and `redeem` give a first card to all three keepers, and write a pass only once all but one show it at two relays. `enrol` names the one that does not.

**Tried, and taken back.** Waiting for every keeper. With up to three cells, any cell that was down then stopped all first enrolments.

**Open.** The keeper that was missed denies the name if the others are lost before it has heard from them. `republish` at the enrolling desk mends that.
`TestKnownANameOutlivesAllItsKeepersButOneThatWasDown` shows it.

**Cost.** A desk uploads each first card to nine relays, and not three. While both of a name's other keepers are down, it gets no first pass.
Revocations and replacements do not wait.

**Tests.** `TestANameOutlivesAHomeCellThatWasCutOffWhenItWasEnrolled`. `TestAFirstCardGoesToItsOwnersOnly` asserted the old rule, and now allows the three keepers.
