# A restored phone gives a courier a cancelled order

**Who found it.** An independent test of the clients.

**How it shows.** An order is queued, backed up and cancelled, and the relays hear of the cancel. The restored phone reaches them after 14 s, of the 20 that the manual allows. By then a courier has the order, and it arrives.

**Cause.** Only nearby mail waits for `AwaitsMarks`. `pouches/pack.go` packs the letter after 5 s without relays.

**Script.** `cases/bug-client-restored-phone-gives-a-courier-a-cancelled-order`.

**Fix.** The wait is part of `carriable` in `outbox/carry.go`, through which neighbours, couriers and sticks all get their letters. A swap waits for it to end, so it costs no trip.

**Cost.** Once after a restore, a pouch gets queued mail up to 20 s later.

**Test.** `TestARestoredSenderPacksNoCancelledMailWhileItConnects`.
