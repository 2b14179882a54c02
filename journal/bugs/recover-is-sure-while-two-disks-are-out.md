# `recover` is sure while two disks are out

**Who found it.** An independent test of `merge` and `recover`.

**The promise.** `recover` exits with 1 "if relays that are out of reach may have more" (`devices.md`).

**How it shows.** The two relays that have a saved message run on blank disks, and report a lost store. `recover` prints "Messages recovered: 0" and exits with 0, so its user has no reason to keep the backup or try again. After `merge`, a second run brings the message. It is the same if the mailbox has moved meanwhile. This takes two faults in one cell.

**Cause.** By reading, `serveLeftovers` in `internal/relay/ingress/recipient.go` sets `Unsure` only for an incomplete takeover, and not for the relay's own lost store.

**Script.** `cases/bug-ops-recover-is-sure-while-two-disks-are-out`.

**Fix.** An owner that reports a lost store marks its list `Unsure`. The test is `TestARecoveryIsUnsureWhileTwoOwnersLackTheirStores`.

So does one that still waits for a burned relay, as after several burns with no wait between them (`TestARecoveryIsUnsureUntilBurnedRelaysHaveHandedIn`).

**Cost.** With one lost store and one relay down, `recover` exits with 1. If relays that were burned together never return, it does so for as long as they are listed.

**Left.** If the mailbox has moved and all three former owners have handed over, the new owners are sure. Keeping their takeover open would also stop couriers' replies for as long as the old cell is listed. `status` still reports the lost stores.
