# A move back erases a lost phone's mail

**Who found it.** An independent test of the core.

**Promise.** MAIL-15, OPS-7 and BAK-7. Relays keep a lost phone's mail for a roster's longest life, also on a full disk, and the new phone is told of it.

**How it shows.** A message is saved for a phone that is then revoked. Its cell has under 256 MiB free, so a second cell is added, and the mailbox moves.
The first cell gets room, and the second is retired and called safe to destroy. `recover` then finds nothing and exits with 0, and the new phone reports no gap.

**Cause.** `purge` in `relay/mailbox` writes the row in `PurgedTable` also when it only drops a spare copy for room. `Holding` then answers `Purged`.
The last holders infer that the mail has outlived its time, and `stillOwed` owes it no more.

The same mistake had a second form, found by reading. A mailbox that was handed off before the loss counted its time from the hand-off. If it moved back, it was purged that much too soon.

**Fix.** The row is written only when the mail has had its whole time, which now counts from the loss. Rows of 3.0.0 could mean either, and no longer count.

**Cost.** Mail that a relay of 3.0.0 had purged, and that another still holds, is kept for one more roster's longest life.

**Tests.** `TestALostPhonesMailMovesBackToOwnersThatHaveSetItAside`, and `cases/bug-mail-a-move-back-erases-a-lost-phones-mail`.
