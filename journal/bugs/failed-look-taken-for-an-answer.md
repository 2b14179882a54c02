# One passing read error wiped a device, or spoiled its upgrade

Covers mail-one-stat-error-wipes-the-device and mail-read-error-in-upgrade-bricks-the-device.

**Who found it.** An independent test of the clients, which failed each system call of a command in turn.

**How it showed.** One error from the look for `wiping` shredded the keys and the mail. One error while reading `card`, `identity` or `mail.db`
in the upgrade from 1.0.0 left a folder that no release opened.

**Cause.** Questions about a file returned only yes or no, so a failure became one of the two: "a wipe was begun", or "this is converted already".

**Fix.** Whatever destroys or skips a file gets the error too, and stops. A wipe shreds a store that it cannot tell from a plain one.
The desk's ledger, and the log of a store that takes no writes, had the same mistake.

**Tests.** `unreadable_test.go` in `internal/app/devicedir`. The last two have none of their own.

**Cost.** None.

## A log that could not be read was thrown away

The same test saw `mail.db-wal` discarded, with its queued mail, when none of it could be read for two seconds while `mail.db` could. Only the main file
was asked whether the disk worked. The log must now be readable at one end too, or the device does not start. `TestALogOfWhichNothingReadsIsKept` shows it.

## A missing folder was called a full disk

Covers wrong-absent-bulk-folder-called-a-full-disk, from an independent test of the fix for a missing `mail.bulk/`. The status gave one advice for every failed write.
It now adds the store's own error. `TestAStoreThatTakesNoWritesSaysWhy` shows it.
