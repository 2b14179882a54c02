# A relay that could not store a burn went on feeding the burned relay

Covers `roster-stale-entry-feeds-the-burned-relay` (R1).

**Who found it.** An independent test of the roster's spread, with one relay's folder made read-only.

**How it showed.** Letters of phones that held the burn reached the burned relay through that one, without end.

**Cause.** A relay acts only on a stored roster, and nothing looked at one that was verified and could not be stored.

**Fix.** Holding back needs no disk. Such a relay closes and refuses its links to the peers that the newer roster unseats, and gives no freshness proofs.

**Cost.** Mail that enters through it reaches two owners, and the third by repair. After a restart on the same disk it must hear of the roster again, which takes one link.

**Test.** `TestARelayThatCannotStoreABurnSendsTheBurnedRelayNothing`.
