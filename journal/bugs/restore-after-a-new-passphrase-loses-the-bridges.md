# A restore after a new passphrase loses the folder's bridges

**Who found it.** An independent test of backups and upgrades.

**The promise.** A restore in the device's own folder keeps its newer bridges. To take the backup's passphrase, the manual says to move `key*` away too.

**How it shows.** A user sets a passphrase after her backup, forgets it, and restores in that way. The phone goes back to the backup's bridges, among them a seized one that was retired since.
If the backup is from before her first deal, the device does not start, and calls `deal` and its copy damaged, though both are sound.

**Cause.** `keyring.keyOfFile` leaves only `trust` and `card` under the first key, so a change of passphrase seals `deal` under a key that the backup lacks.
`loadSpare` passes over that error if the store has any deal, and `mendSpare` then overwrites the newer one.

**Script.** `cases/bug-ops-restore-after-a-new-passphrase-loses-the-bridges`, also with `EARLY=1`.

**Fix.** `deal` is sealed under a key that is derived from the device's private key, which every backup has.

**Cost.** Whoever has an old backup or folder, its passphrase, and a later copy of `deal`, can read the later bridges. With those private keys he could already open any deal for the device. An old key file alone still opens nothing.

**Weighed.** Starting with no bridges when `deal` does not open. That would cut off a phone whose bridges had never changed.

**Test.** `TestARestoreWithoutTheLaterKeyFileKeepsTheFoldersBridges`.
