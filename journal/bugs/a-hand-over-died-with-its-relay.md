# Word of a hand-over was destroyed with its relay

**Who found it.** The first run of [the storms of moves](../moving-storms.md).

**How it showed.** A removed relay was destroyed the moment that it was called safe. A lost store in its cell was then never made good, and another operator was never given the verdict.

**Cause.** The relay told operators that it was settled while its word to the other relays still waited on a thin link.

**Fix.** It says so only once two of its heirs have answered a request that it sent behind that word.

**Cost.** One round trip and one sync before "safe to destroy".

**Test.** `TestAHandOverIsKnownThoughItsRelayIsDestroyedTheMomentItIsCalledSafe`.

Two later seeds left a lost store waiting for word that other cells had. A relay told the next cell what it knew only as it settled. It now does so again within 10 s of
any news (`TestWordOfAHandOverGoesOnFromCellsThatHadSettledBeforeIt`).
