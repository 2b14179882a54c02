# A second evacuation forgot the first

**Who found it.** An independent test of moves (`cases/moves-in-a-row`).

**How it showed.** All relays are replaced twice, and each set is destroyed only once it is called safe. After that `recover` exits with 1, and a restored sender's
mail is marked `order_unknown`. Another operator is told that no cell is safe to burn, and that mail may be lost. Release 3.0.0 tells her that too, and
[an earlier entry](forgotten-verdicts.md) admits it for a network of one cell.

**Cause.** `learnHandOvers` in `relay/replicate/handovers.go` believes only seated relays. Those that knew of the first hand-over are removed by the roster that seats the
new ones. So `holdersSince` waits for the first relays for as long as the roster lists them.

**Fix.** A removed relay signs that it has settled, and any relay passes that on (`relay/replicate/signedhandovers.go`). Removed relays still have no say about others.
Believing two of them would let a captured cell have an honest relay destroyed.

**Cost.** A new frame, which 3.0.0 skips, and 100 bytes for each hand-over. A relay of 3.0.0 signs nothing. So its own hand-over is still forgotten if every relay that heard of it is replaced in one roster.
Upgrading it before it is removed avoids that.

**Tests.** `TestAHandOverOutlivesReplacementsOfEveryRelay`, `TestCapturedRelaysCannotMakeUpAHandOver`, and `cases/bug-core-second-evacuation-forgets-the-first`.
