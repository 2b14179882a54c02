# A sync says that it is done, and takes no mail

Found by an independent test of the clients and connectors, in 3.0.0.

**How it shows.** A phone has round trips of 1 s, and a filter resets its calls to its three home relays. In each of five wakes `SyncUntil` returned
true after 7 s, and a saved text did not come. The status has no warning. It also returns true while the whole home cell is down.

**Cause.** `caughtUp` in `mobile/mobile.go` is content with a link to any relay, and `Receiving` then asks a relay of another cell, which has none of
the phone's mail. The app closes before a tunnel to its home relays is open.

**Fix.** Only the answer of a home relay that is serving the phone shows that no mail is on its way. A link that closes gives none.

**Cost.** With its home cell out of reach, a sync runs until its deadline.

**Test.** `TestOnlyAHomeRelayCanSayThatNoMailIsOnItsWay`.

**Script.** `cases/bug-client-sync-says-done-and-takes-no-mail`.
