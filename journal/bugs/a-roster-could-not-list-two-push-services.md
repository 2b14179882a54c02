# A roster could not list two push services, and Edge none

**Found by** an independent test against public reports and specifications. Scripts: `v5-report-a-roster-cannot-list-two-push-services`, `v5-report-edge-can-never-turn-alerts-on`.

With two services, `sign` called its own roster forged. The hosts shared a line, and a reader rebuilds the signed text from pairs of words.
The first now keeps the line `push-services`, and each other has a line `further-push-service`, which 5.0.0 passes over.
Commas were the other way, but 5.0.0 refuses a roster with a `*` in the middle of that value.

Edge's subscriptions were refused, since their addresses were held to a mirror's 256 bytes. They now have only the wire's limit.

**Cost.** At most eight services, of 256 bytes in all: eight of the longest did not fit beside every other list at its limit. Relays and apps of 5.0.0 use only the first.
Going from two services to one needs `publish --drop-lines`, since that is also what a signer of 5.0.0 would do.

**Tests.** `TestBurnSignsWithEveryListFull`, `TestFullestBundleFits`, `TestEachPushServiceHasALineOfItsOwn`, `TestRelaysMayPostOnlyToTheListedPushServices`.
