# A relay threw away orders and certificates that it still needed

**Found by** an independent test against public reports and specifications. Scripts: `v5-report-a-short-fault-spends-a-weeks-certificates`, `v5-report-a-new-authority-and-a-restart-cut-off-every-browser`.

A certificate that could not be fetched was ordered again, until the authority's limit for the week was spent. An order and its key are now stored when it is placed. The next attempt asks for its state,
as section 7.4 of RFC 8555 says: it fetches a `valid` one, waits for a `processing` one, and orders afresh otherwise, or after two days. `Retry-After` (6.6) is kept, within the manual's five minutes and one hour.

After a roster named another authority, a restart left relays with no certificate, since files were found by authority. A relay now shows its best for the host until the new one has come, and `publish` warns of a new authority that does not answer.

From reading: a renewal is also due by the date, so a suspended machine is not late.

**Cost.** One more small file for each host while an order is open.

**Tests.** `TestAnOrderAndItsCertificateAreKeptUntilTheirSuccessorsCome`, against pebble, and `web.txtar`.
