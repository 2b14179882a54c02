# Relays said that an enrolled name did not exist

Covers K14, `new-cells-deny-enrolled-names` and `cut-off-cell-denies-enrolled-name`.

**Who found it.** An independent test of the core, which added two cells under load. K14 was a stated limit.

**How it showed.** `send` refused people who had long been enrolled, and stored nothing. A desk could be told the same.

**Cause.** There were two. Any relay denied a name for which it, or a random other cell, had no card. And a new relay called its records complete
before it had other cells' first cards. It then vouched to the next new cell, whose own names those were.

**Fix.** Only an owner that has caught up denies a name. Any other relay asks the owners, and says nothing if they don't answer, so the mail is queued.
A new relay is sent every card before it is told that it has them all.

**Wrong guess.** The first half alone. The script still failed, with 2 refusals in place of 13.

It also stopped an owner from asking another cell for a card that had got there first, and the test of that was changed to fit.
An independent check caught this, and both are back.

**Cost.** A replacement checks every card before it serves, and up to five relays send them at once. With 500,000 cards a cell is safe to burn
again after 15 s, where it took 1.2 (one run, on a busy machine). A mistyped name is queued, not refused, while its cell is out of reach.

**Tests.** `TestOnlyItsOwnersDenyAName`, `TestOwnersThatHaveLostTheirRecordsDenyNoName`, `TestANewRelayVouchesOnlyWithEveryCard`.
