# A passing full disk erases a lost phone's mail

Open. `cases/bug-core-passing-full-disk-erases-a-lost-phones-mail` shows it.

**Who found it.** An independent test of the relays.

**How it shows.** Mail is saved for a phone that is then revoked. Another program fills one relay's disk for 20 s, and `status --check` later passes. The same happens at a second relay.
The new phone is told of no gap. `recover` takes nothing, and says to try again in a few minutes, although the third relay has the mail and the backup has its keys.

**Cause.** `purge` in `relay/mailbox/placement.go` deletes a lost phone's mailbox as soon as the disk is short, however little that frees. It treats these only copies like those of a
mailbox that was handed off. `Holding` then answers `Purged` for good, so the cellmates do not refill the relay once it has room, and the cell is called safe to burn.
