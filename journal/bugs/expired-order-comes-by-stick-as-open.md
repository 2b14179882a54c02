# An expired order comes by stick as an open one

Found by an independent test of the clients and connectors, in 3.0.0.

**How it shows.** An order with `--valid-for` expires before the relays put it on the stick. A laptop that was switched off meanwhile shows it as
open, and says that an answer is owed. The field guide says that someone who gets an order late sees that it has expired.

**Cause.** `earliestMs` in `app/rollcall/rollcall.go` goes by `Keeper.Told`, which leaves out the time for which the machine was off. The replies
that bring the order bear their relays' time, which shows that it has expired, but that time is only displayed.

**Fix.** Each open roll call stores the latest time that two relays' replies had reached, and counts on from it by uptime. No clock is moved.

**Cost.** A few bytes for each call. The time that the stick spent on the road is still not known, so an order that expires on the way shows as open for that much longer.

**Test.** `TestAStickBringsTheTimeThatEndsACall`.

**Script.** `cases/bug-ways-expired-order-comes-by-stick-as-open`.
