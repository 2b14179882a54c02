# Verdicts rested on stores that nobody had witnessed

Covers M10: `mail-cell-that-went-back-called-safe-to-destroy` (K7) and `mail-damaged-last-commit-goes-unreported` (K10). K8 and K42 are **open**.

**Who found it.** The journal had both as limits. Independent tests showed them on the real programs.

**How it showed.** Three machines booted from snapshots while cut off, and were called safe to destroy: 0 of 20 saved messages arrived. One flipped bit in
a relay's last commit went unreported, and the only other copy was called safe to destroy.

**Cause.** A relay took silence for proof that no other had a later stamp. The log could not tell a damaged last record from a torn one, and no stamp
covered the last 5 s.

**Fix.** After a start, a relay is settled only once two relays of another cell have answered behind its stamp. It asks a cell that it has met before, since
newcomers remember nothing. Each commit is followed by a synced note of its number in a third file. A log that ends before that note has lost a confirmed
commit: the store is kept, and marked lost in its own first checkpoint. Stamps follow mail within a second.

**Cost.** Every commit syncs twice, which delays each receipt by one sync. With every other cell out of reach, a relay that restarts holds up its cell's verdict.

**Dropped.** Calling every bad last record a loss: a plain power cut of a whole cell would then need a write-off.

**Left.** A network of one cell has only the operator's folder for a witness. A snapshot that lacks just the last second of a machine's life goes unseen.

**Tests.** `internal/relay/wentback_test.go`, `TestALastCommitThatWasConfirmedIsMissed`, `TestARelayThatLostItsLastCommitsSaysSo`.

## Open: K8, two new volumes that are taken out again

The mail is on disks that the operator has removed. The relays say so, now for attachments too, and `merge/` brings it back. No fix was built. Giving no receipts
from a lost store would stop a cell with two dead disks from saving mail, and misses relays that lose their volumes in turn. Running beside the key
until the loss ends would move each refill twice, through a system disk that may be too small. `TestKnownMailSavedOnTwoNewVolumesOutlastsTheirRemoval` shows it.

## Open: K42, an incarnation that is drawn twice

A wider stamp changes the receipt, which devices of 2.0.0 must still check, and only makes the odds longer. It was not built.
`TestKnownARelayThatDrawsItsNumberAgainCannotPairAnOldReceipt` forces the draw.
