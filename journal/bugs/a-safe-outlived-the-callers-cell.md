# A `safe` outlived the caller's cell

**How it showed.** A call for help was saved in the caller's cell while the caller was off. The cell was lost and replaced. When the caller
started, its table said `safe` with no doubt, and would have until the other phone next connected.

**Cause.** Only the relays' word that the cell is down cast the doubt, and that word ends with the outage. Seized relays never give it.

**Fix.** Each call stores which relays kept its caller's mail. If two of them have left the roster when it next looks, it begins a new era,
as it does in an outage. So it does if its mailbox has moved while two owners did not serve it, since the former cell may be down.
A caller that has just allowed for the outage is spared a second one.

**Cost.** The caller cannot tell whether the old relays handed their mail over. So it also asks everybody again after its cell is retired, or
after a move, or two burns in its cell, that came while it was off.

**Tests.** `TestACallerWhoWasOffWhileItsCellWasLostAndReplacedDoubtsASafe`, `TestNeitherOneBurnNorTheEndOfAKnownOutageCastsANewDoubt`,
`TestAMoveCastsADoubtUnlessTheCallerWasServedUntilThen`.
