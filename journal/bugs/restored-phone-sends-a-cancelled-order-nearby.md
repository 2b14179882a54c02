# A restored phone sends a cancelled order to a member of its camp

What the first fix of L14 left.

**Who found it.** An independent test of the clients.

**How it shows.** An order is queued, backed up and cancelled, and the relays hear of the cancel. The restored phone reaches them after 6 s, of the 20 that the manual allows. By then it has delivered the order over the camp's Wi-Fi.

**Cause.** `Carry` in `outbox/carry.go` takes a message that `mayBeCancelled` with no wait for the relays, and clears that flag.

**Fix.** Such mail waits for the relays before it goes to a neighbour. The start of that wait is stored, so short wakes do not repeat it.

**Cost.** With no uplink, a restored phone's mail to a name for which its backup had mail waits 20 s, once.

**Tests.** `cancel_nearby_test.go` in `internal/endpoint`.

**Script.** `cases/bug-client-restored-phone-sends-a-cancelled-order-nearby`.
