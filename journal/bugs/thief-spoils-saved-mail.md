# A sender's thief could spoil saved mail (one way is open)

Covers K1.

**Who found it.** A review of the design: see [spoiled-mail.md](../spoiled-mail.md).

| How it showed | Cause | Fix |
| --- | --- | --- |
| An owner that lied, or lacked a saved letter, delivered the thief's under its number. The ack deleted the true one. | A letter proved only that someone had the sender's present keys. | Each letter has a guard: an HMAC under a key that is hashed forward and never stored. The recipient drops a letter with a false one, and gets the true one from another owner. |
| A thief's message took a saved one's id and left the inbox, or never entered it. The true one was then dropped as a repeat. | A deleted message was known by its id alone. | Each message has a salt. A repeat is known by a hash of the salt and all that the message says. |
| A thief's header called saved mail delivered. Pushed first by a liar, it made the recipient acknowledge that mail unread. | The header was its own proof that the recipient had been restored. | Guarded letters are passed over only if a stamp or the restore itself says that the store went back. |

The header must say that its letters are guarded, or the thief would just leave the guard out. It does so in the top bit of its X25519 key, which 2.0.0 ignores
and the secret depends on. The guard and the salt follow the label, where 2.0.0 ignores them too. So no relay changes, and any mix of versions works.

A letter that is false at all three owners is counted as garbled, so that a faulty sender blocks nothing.

**Cost.** 20 bytes in each letter. The sender writes its segment's row again for each letter, with 12 bytes for each so far. A restored device that nobody can show a
stamp may get old mail again, where it used to pass over it.

**Wrong guesses.** The chained signing key of the first design needs a field in the header, which relays of 2.0.0 would strip. That was taken to mean that no fix could be
compatible. But only the recipient needs to check, and it shares a secret with the sender.

**What is open.** Owners cannot check a guard, and compare letters by number. A thief that is not yet revoked can give its letter to new owners before the old ones
hand the true one on. That loses the letter if it wins at all three: when the mailbox moves, or over three burns. Closing it takes the signing keys, and a protocol that 2.0.0
does not speak. A recipient that really was restored still believes a thief's header that a liar pushes first. Letters that 2.0.0 sealed, or reads, are not protected.

**Tests.** `internal/endpoint/guards_test.go` and `internal/protocol/proof/form_test.go`. The simulation checks the guard of every letter that leaves a device.
`TestKnownAThiefCannotSpoilALetterThatMoves` shows what is open.
