# A second evacuation forgets the first

Open. `cases/bug-core-second-evacuation-forgets-the-first` shows it.

**Who found it.** An independent test of moves (`cases/moves-in-a-row`).

**How it shows.** All relays are replaced twice, and each set is destroyed only once it is called safe. After that `recover` exits with 1, and a restored sender's
mail is marked `order_unknown`. Another operator is told that no cell is safe to burn, and that mail may be lost. Release 3.0.0 tells her that too, and
[an earlier entry](forgotten-verdicts.md) admits it for a network of one cell.

**Cause.** `learnHandOvers` in `relay/replicate/handovers.go` believes only seated relays. Those that knew of the first hand-over are removed by the roster that seats the
new ones. So `holdersSince` waits for the first relays for as long as the roster lists them.
