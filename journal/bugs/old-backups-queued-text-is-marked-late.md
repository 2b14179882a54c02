# An old backup's queued text is marked late

Release 3.0.0 does not mark it.

**Who found it.** An independent test of upgrades.

**How it shows.** Under 2.1.0 an order is saved, and its correction is still queued when the phone is backed up. After the switch and a restore they arrive in order, but the correction is marked `late`, which says that it was sent first.

**Cause.** `restore` gives such a text the earliest time. Its letter names the order's new sealing, which is not shown, and the recipient compared that time with the converted letter's date.

**Fix.** That date is no time, so it is no longer a sign for old mail that is sealed anew.

**Tests.** `TestAnOldBackupsTextIsNotLateBehindAConvertedLetter` and `cases/bug-ops-old-backups-queued-text-is-marked-late`.
