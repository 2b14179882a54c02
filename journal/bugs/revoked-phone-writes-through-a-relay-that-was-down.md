# A revoked phone writes through a relay that was down

Found by an independent test of the core, on the programs of 3.0.0. It breaks rules 10 and 23.

**How it showed.** A phone is revoked while one of its relays is down, and other mail is saved meanwhile. The relay returns with its store, and
reaches both cellmates. While it catches up, the revoked phone uploads a new text through it. The text arrives under its owner's name.
`revoke` did exit with 1, but it said that the relay gets the revocation "as soon as it reaches a cellmate".

It showed in 3 runs of 3 in a network of one cell, with as few as 500 texts to copy at 10 Mbit/s. It did not show in one run with two cells,
where the other cell can bring the record first.

**Cause, by reading.** `takeUpload` in `internal/relay/owner/upload.go` stores a letter before the relay is ready, and withholds only the
receipt. The letter is then copied and delivered like mail that was saved before the revocation. `startRound` in
`internal/relay/replicate/courier.go` offers records after all the mail, so this lasts for the whole catch-up.

A relay that restarts with its store counts as `Complete` (`internal/relay/cards/filling.go`), so a guard for new stores alone does not end this.

**Script.** `cases/bug-core-revoked-phone-writes-through-a-relay-that-was-down`

**Fix.** That of [new owners](new-owners-vouched-for-revoked-phones.md), which asks for both `Complete` and `Ready`, and sends ends ahead of mail.

**Test.** `TestARelayThatMissedARevocationTakesNothingWhileItCatchesUp`.
