# A new store trusted too few witnesses, and one that had none raised no alert

Covers K35 and K29.

**Who found it.** The model of witnesses, and a reading of the code and the alert rules.

**How it showed.** Two relays were burned together and the third hid a revocation: both replacements served the phone. On paper, past 300 removed
relays, some that had left early could vouch, although later ones were dropped from the list. And a cell that waited for `republish` delivered nothing while no alert fired.

**Cause.** One cellmate was enough if the other was new too. The rule took the list of removed relays to be dropped oldest first, but awaited ones
are dropped last. No metric said that a relay lacks records.

**Fix.** Two replacements need another cell, their predecessors or a desk. Once a roster has dropped any relay, awaited ones count only if they left
last or after one that is not awaited. `DriftwoodRelayNotDelivering` fires after five minutes.

**Cost.** In a network of one cell, two replacements of relays that are gone deliver nothing until `republish`, which the runbook already has. The third delivers meanwhile.

**What is left.** If two relays of a network's only cell lose their disks, they still go by the third, which takes three faults in one cell to abuse. Waiting there
passes the tests too, but no operator is at hand, and the cell would hang on one relay. `status` at a desk that has the revocation names the relays that lack it.

**Tests.** `TestTwoReplacementsDoNotGoByTheOneRelayThatStays`, `TestOneCellmateCannotFillAStoreWhosePredecessorIsNoLongerListed`, `packaging/prometheus/alerts_test.yml`.
