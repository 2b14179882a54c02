# A sync says that it is done, and takes no mail

**Open.** Found by an independent test of the clients and connectors, in 3.0.0.

**How it shows.** A phone has round trips of 1 s, and a filter resets its calls to its three home relays. In each of five wakes `SyncUntil` returned
true after 7 s, and a saved text did not come. The status has no warning. It also returns true while the whole home cell is down.

**Cause.** `caughtUp` in `mobile/mobile.go` is content with a link to any relay, and `Receiving` then asks a relay of another cell, which has none of
the phone's mail. The app closes before a tunnel to its home relays is open.

**Script.** `cases/bug-client-sync-says-done-and-takes-no-mail`.
