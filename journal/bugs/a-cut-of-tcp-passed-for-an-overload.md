# A cut of TCP passed for an overload (MAIL-21)

**Found by** a review of the costs of [the fix for overloads](an-overload-feeds-itself.md), commit e090b5bd.

**How it showed.** With only TCP cut between two cells, mail crossed after 67 s, where it had taken 35.

**Cause.** A silent link is kept while its peer answers datagrams, and a detour was tried only for a link that was down.

**Fix.** After 30 s of silence a detour is tried beside the link, and replaces it if it opens. The guard stays: only a timely relay is asked to carry,
and it carries only to a peer that it still hears. So a relay that is silent to all gets no handshake, and one that is behind with all makes none.

**Tests.** `TestACutOfTCPAloneIsCrossedAsSoonAsAnyOther` and `TestARelayThatIsBehindWithAllItsPeersIsSparedDetours`. The tests of the overload are unchanged.

**Cost.** One handshake with a healthy relay every 10 s, for each peer that is silent and runs.
