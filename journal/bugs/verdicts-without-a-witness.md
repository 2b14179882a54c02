# Verdicts rested on stores that nobody had witnessed

Covers M10: `mail-cell-that-went-back-called-safe-to-destroy` (K7) and `mail-damaged-last-commit-goes-unreported` (K10). K42 is below, and a part of K8 is **open**.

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

## Open in part: K8, two new volumes that are taken out again

A relay now [stays beside its key](relays-trusted-their-folders.md) until its loss has ended. What is left is a stand-in that was full, or a loss that had ended. The mail is
then on two disks that the operator has removed. The relays say so, and `merge/` brings it back. `TestKnownMailSavedOnTwoNewVolumesOutlastsTheirRemoval` shows it.

## K42, an incarnation that is drawn twice

**Cause.** A receipt has 31 bits for each pair of incarnations, and devices of 2.0.0 must still check it, so it cannot grow.

**Fix.** A relay also names its run by 16 random bytes. Its cellmate, which has kept its disk, stores their last 64 tags. If one comes again with another run, the cellmate's
receipts pair with none of that relay's.

**Cost.** 16 bytes on each link between relays, and up to 1.3 kB for each peer on disk. After such a draw the two save mail only with the third, until one restarts. Both must run 2.1.0.

**Test.** `TestARelayThatDrawsItsNumberAgainCannotPairAnOldReceipt` forces the draw.
