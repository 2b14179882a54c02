# An old passphrase opened later mail (L17)

**Who found it.** An audit of the stated limits.

**How it showed.** Whoever had an old backup or key file, and its passphrase, could read the folder after the passphrase had been changed.

**Cause.** A change of passphrase sealed the folder's key again, and kept that key.

**Fix.** Each change draws a new key, and the key file keeps the former ones under it (`devicedir/keyring.go`). So the change is still one write, and works on a full disk and beside a running device.
Every later write uses the new key, and a read tries each. The device then writes `mail.db`, `secrets.db`, its identity and its bridges afresh. If there is no room for that, each start tries again.

A restore in place must keep the folder's roster and passphrase without knowing that passphrase. So the roster and the card stay under the device's first key, and a key that only the backup has is
added to the key file under the first one, until the next start.

**Cost.** A change copies `mail.db` once, and waits for a backup that is under way. Release 3.0.0 refuses the key file afterwards. If both key files are lost, an older backup no longer opens
a `mail.db` that was moved aside. That is the point of the fix.

An old *backup* also has the device's private keys, with which its holder can fetch and open new mail as the device. No change of passphrase can end that, only a replacement.

**Weighed.** One key for a whole file, switched by a rename: simpler to read, but on a full disk later mail would stay under the old key.

**Tests.** `TestAnOldSecretOpensNoLaterMail`, `TestAChangeOfKeySurvivesAPowerCutAtAnyStep`, `TestABackupIsRestoredIntoAFolderWhoseKeysHaveGoneTheirOwnWay`.
