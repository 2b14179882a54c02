# A thief's acks ended a lost phone's claim during a move

**Who found it.** The review of [what relays erase](../what-relays-and-the-desk-erase.md).

**How it showed.** Only in a scripted test. A revoked phone's mailbox moved, and one new owner showed acks that the phone's thief had signed. All three former owners deleted the file before any honest new owner had it.

**Cause.** An owner ignores an ended key's acks unless they count. A former owner checked only their signatures (`takeEnd` in `relay/claims/custody.go`).

**Fix.** It keeps such a claim, which goes when its mailbox is purged.

**Cost.** A file that the phone really had fetched can stay at a former owner for that long.

**Test.** `TestAThiefsAcksEndNoClaimOfALostPhoneWhoseMailboxMoves`.
