# Scripts whose steps two fixes changed

[A refused connection](bugs/refused-was-taken-for-stopped.md) no longer counts as a stopped relay, and [a refill](bugs/a-desk-took-itself-for-the-last.md) needs `--last-desk`.
These scripts rely on the old exit status, and now stop in their set-up. Each passes in a copy with the change below. No verdict or fault is changed.

| Script | Change |
| --- | --- |
| `hole-revoked-while-relay-down` | `revoke` and `enrol --replace` must exit 1. The pass is still used. |
| `trust-status-publishes-a-refused-roster` | `revoke` must exit 1. |
| `mail-two-outages-repeat-old-mail-to-a-new-phone` | `enrol --replace` must exit 1 while the first relay is down. The pass is still used. |
| `trust-seized-cell-forgets-the-other-desks-revocation` | `republish` gets `--last-desk`, and the script also requires that a good phone is served. |

A first copy of the last changed only the exit status. An independent check found that weaker, since relays that deliver nothing keep any phone out.
A second copy had the other desk republish too, which a second check found weaker, since the first desk's ledger went untested. The third is that check's own.
