# A signer's wrong clock spoiled later rosters

Covers `trust-slow-signer-drops-awaited-relays`, `trust-fast-signer-drops-awaited-relays` and `trust-future-roster-expires-unannounced`.

**Who found it.** Independent tests of the signer, with a wrong clock given to one process.

**How it showed.** After one misdated roster, even an unpublished one, removed relays left the list and their saved mail was lost. A roster dated ahead stopped devices with no warning.

**Cause.** Each roster took its dates from the one before, and "repaired" them to its own clock. `publish` looked only for old dates.

**Fix.** The signer takes removals and dates from the logged roster with the latest date that has come, and dates later removals today. A succession refuses a clock that went back.
`publish` refuses a date over an hour ahead of the desk or of most relays, a roster that drops a removed relay early, and one that goes back in time while it lists any.
`status` and the console raise an alarm for a live roster dated ahead. The signer and `publish` warn when an awaited relay leaves the list.

**Tried on paper.** Never moving a date back keeps a future one for good, and `evidence` would print it.

**Cost.** Signing reads ten more rosters. If a future date was corrected and not discarded, removals since may be dated anew when it comes, which lists them longer.

**What is left.** A clock that is slow but after the last roster can't be told from a late publication. It shortens a new removal's listing by its error.

**Tests.** `TestRostersAfterAWrongClockHaveTheTrueDates`, `TestASuccessionRefusesAClockThatWentBack`, `ops/dates_test.go`, `unchecked.txtar`, and `signWithWrongClock` in the `Office` sequences.
