# A backup from before the upgrade signed someone's old duty addresses

Found by an independent test of the desk's fixes.

**How it showed.** Her own duty address changed after a backup of 5.0.0. That was restored after the upgrade, and `sync` sent her calls to the old address, and succeeded.

**Cause.** Rows of 5.0.0 have no date, so their marks had none, and no copy of the desk was ever behind. `republish` did not mark them at all.

**Fix.** A row gets its date when it is first marked, which `republish` does. An undated row is not believed once another desk has marked her, or signed her a nameplate.

**Cost.** Such a backup signs nothing for her until `duty --for` is run there, even if its addresses are still right.

**Tests.** `TestABackupWithUndatedDutyAddressesSignsNoneOverNewerOnes`, `TestRepublishTellsOtherDesksWhoHasDutyAddressesOfHerOwn`, and the script `bug-ops-backup-from-before-the-upgrade-signs-old-duty-addresses`.
