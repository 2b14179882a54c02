# Parts of a body stayed after everything was deleted

**Who found it.** An independent test of the core under load, once, in a network that was upgraded from 1.0.0.

**How it showed.** A file of 115,920 bytes stayed in `mail.bulk` of a device whose boxes were empty.

**Cause.** That is exactly 28 sealed parts of 4 KiB. Release 1.0.0 sent a long body in such parts, which the recipient acknowledges and keeps until the last one comes. Killing a sender of 1.0.0
during an upload left files of the same kind on the real programs. They hold mail, and their rows hold their keys. The first run's folder was not kept, so which message it was is not known.
The parts also stayed if the message came whole under a later sealing, and then outlasted its deletion.

**Fix.** A body that comes whole takes with it the parts of its earlier sealings.

**Open.** If the rest never comes, the parts stay, up to eight messages for each sender's key. No deleted message is among them.
`TestKnownTheBeginningOfABodyThatCanNeverEndIsErased` shows it.

**Dropped.** Erasing them after some time, or when their sender is revoked. They have been acknowledged, so this device has their only copy, and the rest may be saved at relays that it cannot reach yet.
A revocation does not end saved mail, and a device can't know that no more of it will come.

**Tests.** `leftparts_test.go` in `endpoint`.
