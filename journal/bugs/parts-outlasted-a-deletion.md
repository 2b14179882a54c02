# Parts of a body stayed after everything was deleted (N26)

**Who found it.** An independent test of the core under load, once, in a network that was upgraded from 1.0.0.

**How it showed.** A file of 115,920 bytes stayed in `mail.bulk` of a device whose boxes were empty.

**Cause.** That is exactly 28 sealed parts of 4 KiB. Release 1.0.0 sent a long body in such parts, which the recipient acknowledges and keeps until the last one comes. Killing a sender of 1.0.0
during an upload left files of the same kind on the real programs. They hold mail, and their rows hold their keys. The first run's folder was not kept, so which message it was is not known.
The parts also stayed if the message came whole under a later sealing, and then outlasted its deletion.

**Fix.** A body that comes whole takes with it the parts of its earlier sealings.

**If the rest never comes (N26).** The parts used to stay for good, where no user could see or delete them. Now, once an hour has passed without a new part and the device
is connected, they move into the inbox as a message that is `incomplete`. It shows no text, and deleting it erases them. If the rest comes after all, the whole message takes its place.

**Dropped.** Erasing them after some time, or when their sender is revoked. They have been acknowledged, so this device has their only copy, and the rest may be saved at relays that it cannot reach yet.
A revocation does not end saved mail, and a device can't know that no more of it will come.

**Tests.** `parts_test.go` in `endpoint/legacy`.
