# An old backup's queued text is marked late

Open. Release 3.0.0 does not mark it.

**Who found it.** An independent test of upgrades.

**How it shows.** Under 2.1.0 an order is saved, and its correction is still queued when the phone is backed up. After the switch and a restore they arrive in order, but the correction is marked `late`, which says that it was sent first.

**Cause.** Not traced. It is likely that `Outbox.Restored` in `endpoint/outbox/dates.go` gives the text the earliest time, while its letter does not name the old letter before it.

**Script.** `cases/bug-ops-old-backups-queued-text-is-marked-late`.
