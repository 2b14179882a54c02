# `status` stayed with a seized cell

Covers `jam-revoke-asks-for-an-accept-that-status-refuses`.

**Who found it.** An independent test of the desk.

**How it showed.** The only cell was seized and ran on, and another desk burned it. `status` with the old file called the seized relays settled, and said that no relay
held the mirror's roster. `revoke` followed the mirror and asked for `status --accept 3`, which `status` refused.

**Cause.** `status` looked for a newer roster only at the relays of the one that it had.

**Fix.** It asks the mirrors first, and starts from a newer roster of theirs if two relays of a cell hold it. It then dials the old relays only as removed ones.
A roster that only a mirror has is still a warning. Following a roster does not accept it.

**Cost.** One more fetch from each mirror. A silent one delays `status` by two patiences, not one.

**Failed attempts.** At first only the refusal's words were mended, to name the new file as the way out.

**Tests.** `cmd/driftwood-ops/testdata/mirrored.txtar`.
