# A passing full disk erased a lost phone's mail

**Who found it.** An independent test of the relays.

**How it showed.** Mail is saved for a phone that is then revoked. Another program fills one relay's disk for 20 s, and `status --check` later passes. The same happens at a second relay.
The new phone is told of no gap. `recover` takes nothing, and says to try again in a few minutes, although the third relay has the mail and the backup has its keys.

**Cause.** `purge` in `relay/mailbox/placement.go` deletes a lost phone's mailbox as soon as the disk is short, however little that frees. It treats these only copies like those of a
mailbox that was handed off. `Holding` then answers `Purged` for good, so the cellmates do not refill the relay once it has room, and the cell is called safe to burn.

**Fix.** Only spare mail goes for room: what its new owners have confirmed, or what is for a key that no device ever had. A lost phone's letters and files stay for their whole time.
A relay that has no room for them now keeps its cell from being safe, as for any mail.

**Cost.** Revoking a phone no longer frees a full disk. Its mail stays for a roster's longest life, within the quotas, and cannot grow.

**Tests.** `TestALostPhonesMailOutlivesFullDisks`, and `cases/bug-core-passing-full-disk-erases-a-lost-phones-mail`. `TestACellIsNotSafeUntilItHasRoomForALostPhonesMail` replaces a test that asserted the opposite.
Three tests of the purge now bring it about by a hand-off or by time.
