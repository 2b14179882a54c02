# `recover` is sure while two disks are out

Open.

**Who found it.** An independent test of `merge` and `recover`.

**The promise.** `recover` exits with 1 "if relays that are out of reach may have more" (`devices.md`).

**How it shows.** The two relays that have a saved message run on blank disks, and report a lost store. `recover` prints "Messages recovered: 0" and exits with 0, so its user has no reason to keep the backup or try again. After `merge`, a second run brings the message. It is the same if the mailbox has moved meanwhile. This takes two faults in one cell.

**Cause.** By reading, `serveLeftovers` in `internal/relay/ingress/recipient.go` sets `Unsure` only for an incomplete takeover, and not for the relay's own lost store.

**Script.** `cases/bug-ops-recover-is-sure-while-two-disks-are-out`.
