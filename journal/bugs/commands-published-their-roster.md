# Commands that only read published the roster that they were given

Covers `trust-refused-roster-published-by-desk-commands`, `trust-status-publishes-a-refused-roster`,
`trust-reading-commands-publish-a-wrong-burn` and page fault console-1.

**Who found it.** Independent tests of the operator's tools and of the console.

**How it showed.** `publish` refused a roster, and `adopt`, `status --check`, `console`, `devices`, `revocations`, `evidence` or
`leavers` then gave the same file to every relay. A burned relay got its seat back, or revoked phones returned.

**Cause.** Every session that needed a relay to hold the roster handed it over, and a file that was ahead of the relays was taken
for the live roster. Reading the code found two more ways out: the file went into each pass, and into the ledger's past rosters,
which relays are sent.

**Fix.** Only `publish` and a mirror hand over a roster. Any other session waits for the relay to get it from its peers. A desk
given a file that no relay holds says so, and goes by the roster that two relays show, but never by one older than its own last.

**Not chosen.** Handing over a roster once some relay says that it holds it. A liar need only repeat the version and sum that it was greeted with.

**Cost.** A relay that is behind and reaches no peer no longer counts for a desk until `publish` is run again.

**Tests.** `TestOnlyPublishHandsOverARoster`, `TestLiveGoesByTheRelays`, `cmd/driftwood-ops/testdata/unpublished.txtar`.
