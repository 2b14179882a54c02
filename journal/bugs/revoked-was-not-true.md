# "Revoked" was said too soon, and the desk forgot what it owed

Covers `trust-revoke-at-a-new-cell-misses-the-phone`, `trust-withdraw-at-a-new-cell-misses-the-invitation`,
`trust-leavers-run-again-revokes-nobody`, `trust-leavers-before-adopt-misses-the-leaver`, `trust-revocation-lost-with-a-thiefs-roster`,
`trust-seized-cell-forgets-the-other-desks-revocation`, `trust-republish-trusts-a-stale-desk-over-a-sound-cell`,
`trust-republish-revokes-a-mistyped-name`, `wrong-republish-suspects-the-desks-own-replacement` and K15.

**Who found it.** Independent tests of the operator's tools and of the desks. K15 was a stated limit.

**How it showed.** `revoke`, `withdraw`, `leavers` or `republish` exited 0, `status --check` passed, and the phone or the invitation worked.

**Cause.** Taking a name away was thought safe on any relay's word. But a serial is only as good as what was read. A note was
dropped when it was first tried, and a revocation was forgotten once any three relays had shown it. `leavers` judged by the ledger's own
unpublished records. `republish` took "no complete cell answers" for "there is none".

**Fix.**
- Every command counts only owners that have caught up. One that ends something counts only those that the operator's own roster seats.
- Every revocation has a note, which stays until two such owners show that no key can hold the name, or the operator says `--keep`.
- `revoke` fails while an owner that may be running lacks the record. A slow one is asked again, alone, with all the patience.
- `status` asks the owners for every end in the ledger, for ever, and `revocations` keeps the ends that it is shown.
- A desk stands in as a witness only if every cell answers, and no removed relay is awaited.

**Cost.** `revoke` waits up to 30 s for a new cell, and one more patience for a silent owner. `status` makes a round trip for
every 16 ends that a cell has. An unaccepted roster that replaces two owners makes `revoke` fail, though the ends go out.

**What followed** is in [the work on replacements and refills](replaced-was-not-true.md), and on [a refused connection](refused-was-taken-for-stopped.md).

**The sequences.** `Office` now also has commands that die at any use of the ledger and are run again, a cell that can't catch up, a thief's roster,
an unpublished one, and a late desk of 1.0.0. It checks every exit of 0, a silent `status`, and every wipe. Its commands run without `ops.Client`, so that no
session hands over a roster is checked there only for the ledger's past rosters.

One of the first 10,000 found a fault in the fix: `revoke` overlooked a silent owner if another command at the same folder had closed its note. One of the third
10,000 found its twin: `republish` closed the note of a `revoke` that ran beside it, on the strength of a record that was only in the ledger.

**Tests.** `internal/operator/desk/owed_test.go` and `word_test.go`, `cmd/driftwood-ops/testdata/foreign.txtar`, and the `Office` sequences.
