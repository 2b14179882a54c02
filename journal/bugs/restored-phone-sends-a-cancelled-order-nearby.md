# A restored phone sends a cancelled order to a member of its camp

Open.

**Who found it.** An independent test of the clients.

**How it shows.** An order is queued, backed up and cancelled, and the relays hear of the cancel. The restored phone reaches them after 6 s, of the 20 that the manual allows. By then it has delivered the order over the camp's Wi-Fi.

**Cause.** `Carry` in `outbox/carry.go` takes a message that `mayBeCancelled` with no wait for the relays, and clears that flag.

**Script.** `cases/bug-client-restored-phone-sends-a-cancelled-order-nearby`.
