# `leavers` did not see another desk's invitations

Covers `trust-leavers-misses-another-desks-invitations`.

**Who found it.** An independent test of the operator's tools.

**How it showed.** One desk invited somebody who then left. `leavers --revoke` at the other named nobody, and he joined.

**Cause.** An invitation was only in its own desk's ledger.

**Fix.** `invite` signs a notice for each name that has no device: a record with serial 0, which ends nothing and which older programs pass over.
`leavers` counts a name whose notice nothing has overtaken, and `revoke` works for it at any desk.

**First try.** A warning to run `leavers` at every desk. The script takes that, but it left the hole open.

**Not chosen.** An expiry in the notice. Each run of a list would then add a record for every name, out of the share that revocations need too.

**Cost.** One more record at every relay for each invited name, and `invite` for 40,000 takes 35 s on a busy machine, where it took 18. Relays learn the names of people who never
join. `leavers` lists a name whose invitation has expired, until it is revoked or withdrawn. Invitations from before this release have no notice until they are made again.

**Tests.** `TestAnotherDesksInvitationIsInTheRegisterUntilItIsDead`, `cmd/driftwood-ops/testdata/leavers.txtar`.
