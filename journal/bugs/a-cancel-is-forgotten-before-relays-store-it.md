# A cancel is forgotten before relays store it

**Who found it.** An independent test of the core.

**Promise.** A restored device does not send what was cancelled, if the lost one connected after the cancel (`docs/devices.md`, Backups). MAIL-16: a kill of a whole cell costs only time.

**How it shows.** An order is queued, backed up and cancelled. The cell's disks are full for some seconds then, or the cell is killed within half a second.
The phone stays connected to a sound cell for another 40 s, and sends a correction. After a restore, the cancelled order arrives behind the correction.

**Cause.** `unreported.takeReply` in `endpoint/inbox` infers from any two replies that the owners have the answers, and deletes its rows.
But `serveAsk` replies before the sync, and also when `TakeAnswer` has refused the answer for want of room. Key marks and the acks of nearby mail go the same way.

**Script.** `cases/bug-order-a-cancel-is-forgotten-before-relays-store-it`.

**Fix.** The device asks about every answer of a batch, and forgets each only once two owners have shown it. An owner shows answers only from disk.
A relay of 3.0.0 still shows them a moment sooner.

**Tests.** `TestACancelIsToldAgainUntilTwoRelaysHaveIt`, `TestAnOwnerShowsAPhoneItsAnswerOnlyFromDisk`.

**Cost.** Each such answer comes back from three owners, in about 100 bytes from each. A reply that shows one waits for a sync.
