# A refill let in a phone that a copy of the desk had revoked

Covers the known issue "A refill lacks what a copy of the desk revoked", `wrong-every-desk-republished-and-nothing-is-delivered` and
`trust-republish-at-2.0-relays-revives-a-phone-in-silence`.

**Who found it.** Independent tests of the desk.

**How it showed.** Once every relay that knew the records was lost:
- One copy of a desk ran `republish`, and the relays served a phone that another copy had revoked. If each copy had revoked one, no order was safe.
- Relays of 2.0.0 did so after the first of several enrollers' desks.
- If the relays restarted between two desks, both exited 0 and nothing was delivered.

**Cause.** Relays counted enrollers, in memory, to tell when they had heard from everybody. But copies of a folder share a key, and no program can know how many there are.

**Fix.** A desk gives the relays its records, which they store, and tells them to deliver only with `--last-desk`. Without that it exits 1 and says what is owed.
So a restart has no count to forget, and relays of 2.0.0 wait too. Relays still count enrollers for desks of 2.0.0, which have no such flag.

**Cost.** A network that has lost every record needs `republish --last-desk`, even if it has one desk. Each run without it waits 30 s, in case the relays find witnesses, and exits 1.
`trust-seized-cell-forgets-the-other-desks-revocation` needs exit 0 from the first of two desks in its set-up, so it stops there. [Its copy](../changed-scripts.md) passes.
A revocation that only a lost ledger knew cannot be got back: the flag is the operator's word on that.

**Failed attempts.** The same fix was [taken back once](replaced-was-not-true.md) for the flag's sake. Storing the relays' count would have mended only the restart.
A copy could notice that it is one, but the original cannot notice that it has been copied. The model of revocation was not run: the relays' rule is unchanged.

**Tests.** The tests of a refill in `desk/doubt_test.go`. A quarter of the `Office` sequences with one cell and no liar now end with the loss of every record.
