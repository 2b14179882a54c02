# `shut` left a bridge open at the gate that it was moved from (D12)

**Found by** a review of the code.

**Cause.** The ledger kept only a bridge's present gate.

**Fix.** It keeps the former ones too, also through `import`, and `shut` tells each. If one does not answer, the command fails and names it, even if that gate is gone for good. Moves that were made under 3.0.0 are not known.

**Test.** `TestABridgeIsShutAtEveryGateThatItHasHad`.
