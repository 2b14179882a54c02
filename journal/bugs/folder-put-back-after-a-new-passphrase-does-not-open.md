# Files that are put back after a new passphrase do not open

**Who found it.** An independent test of a device's folder.

**How it shows.** A user forgets her passphrase, moves `key*` and `mail.*` away as the manual says, restores a backup and sets another. She then finds the first, and puts those files back to read the mail that the backup lacked. The device says that its identity is missing or damaged.

**Cause.** The [change of key](an-old-passphrase-opens-later-mail.md) has sealed `identity` and its copy, which stayed in the folder, under a key that the earlier key file lacks.

**Script.** `cases/bug-ops-folder-put-back-after-a-new-passphrase-does-not-open`.

**Fix.** A restore that finds no key file, and an identity that it cannot open, keeps that as `identity.replaced`, which the key opens if it is put back.
If the backup does open the identity, every later key file has the moved one's key too. The error then says to use the later one.

**Dropped.** A copy of the identity in `mail.db`. An identity that does not open is what keeps an old key file away from a newer store, whose pages it would take for damage.

**Test.** `TestKeysAndMailThatWereMovedAwayForARestoreOpenWhenTheyArePutBack`.
