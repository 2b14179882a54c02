# A lost cell took a name with it

Covers OP7.

**Who found it.** An independent test of the operator's tools.

**How it showed.** One desk enrolled someone while his home cell was cut off from the others. That cell was seized. No other desk could list or revoke him, and his phone worked.

**Cause.** The desk gave a first card to its owners alone, and left the other two keepers to them. A new store takes a keeper's silence for proof that a name has no card.

**Fix.** `enrol` and `redeem` write a first pass only once three cells show the card at two relays each, or all cells if there are fewer. The next cell in line stands in for a keeper that is
down (`operator/desk/keepers.go`). Relays needed no change: each stores what a desk gives it, offers that to the card's keepers, and waits for all cells but two.

**Tried first.** Letting one keeper be missed, so that no single cell could stop enrolments. That keeper denied the name if the others were lost before it had heard from them.

**Why a small network must wait.** A cell that is cut off hears the same silence whether the others were seized at once, or enrolled someone first. So without a stand-in, either the pass waits for
that cell, or every desk must be heard after every seizure. We chose the first, which can be ended at one desk.

**Cost.** A desk uploads each first card to nine relays, and not three. While fewer than three cells answer, or one of two, nobody gets a first pass. Replacing the cell ends that.
Revocations and replacements do not wait.

**Tests.** `TestANameOutlivesAHomeCellThatWasCutOffWhenItWasEnrolled` and `TestANameOutlivesAllItsKeepersButOneThatWasDown`. The second replaces `TestOneCellThatIsDownStopsNoEnrolmentElsewhere`, which
asserted the first attempt. `TestAFirstCardGoesToItsOwnersOnly` asserted the oldest rule, and now allows the three keepers.
