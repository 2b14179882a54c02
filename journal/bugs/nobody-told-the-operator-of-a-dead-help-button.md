# Nobody told the operator of a dead help button

**Who found it.** Independent tests of the known issues and of the manual.

**How it showed.** Dropping a retired enroller took every help button away. Revoking a leaver left the first duty address with no device. Every command exited with 0, `status --check` too.

**Cause.** `adopt` signed each nameplate's record again, but not the plate inside it. Only `duty` checked that an address has a device.

**Fix.** `adopt` signs new nameplates. Where it cannot, `publish` refuses to drop the enroller and `status --check` fails. The preview of `sync`, every revocation and `status` name an address that has no device.

**Cost.** `adopt` signs one more record for each device. `status` has no key, so it sees an empty address only at a desk that has read its revocation.

**Tests.** `TestTheNextDeskTakesOverAllThatABackupHas`, `TestAnEnrollerIsNotDroppedWhileAHelpButtonRestsOnIt`, `TestStatusWarnsOfADutyAddressWithNoDevice`, `TestTheRunbooksForADesk`.

**Scripts.** `v5-known-retiring-an-enroller-takes-every-help-button` (K13), `v5-use-the-last-dispatcher-leaves-and-nobody-is-told`.
