# A restored or second desk took `--only` away (WAY9, WAY10, U13)

**Found by** an independent test of camps and bridges (WAY9, WAY10), and a fortnight's use (U13).

**How it showed.** A desk that was restored from before `--only` retired a bridge, and the phone called relays directly. A second desk wrote a replacement pass with no deal.
And `--direct` for a restored phone said "delivered", and sent nothing.

**Cause.** Only one desk's ledger knew the mode, and its silence meant "direct", both in a deal and in a pass.

**Fix.**

- A deal without a mode leaves the phone's as it is. `Direct` has a signature of its own, in what 3.0.0 takes for padding. A signed flag would have made 3.0.0 refuse the whole deal.
  Only the deal that `--direct` makes has it, or a backup from after `--direct` would repeat it.
  An independent test of this fix showed that a later deal could then overtake it, and leave the phone on its bridges. So later deals repeat it until one is delivered, unless the relays' note says `--only` again.
- Before it deals with `--only`, a desk leaves a signed note among the name's records (`holder/mode.go`). Every desk reads that before a deal or a pass. One that cannot put bridges into the pass refuses
  before it cuts off the old phone. `enrol --direct` states the mode. A network without bridges has no note, and no new step.
- A stated mode always makes a new deal.

**Cost.** Relays can read who has `--only`. They could already see who always comes through a gate. A deal with `--only` now needs two owners to store the note. `--direct` from a desk of 3.0.0 does not move an upgraded phone.
A `Direct` deal whose three hosts average over 47 characters carries two of them. Names that had `--only` under 3.0.0 get their note at the next `bridges deal`, and until then a second desk does not know.

**Tests.** `TestOnlyASignedWordEndsBridgesOnly`, `TestOnlyAStatedModeIsDealtAsDirectAndItIsDealtEachTime`, `TestDirectNeedsItsOwnSignatureAndAlwaysFits`, and the end of `TestTheRunbooksForABlock`.
