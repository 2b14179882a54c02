# A file that was only locked was taken for a damaged one

**Who found it.** A review of what a restore replaces left the lead. Trying it showed the first of these, and reading for the same guess showed the others.

**How it showed.**

- A user changed her passphrase, lost `mail.db`, moved `key*` away and restored an older backup. Its first start replaced `secrets.db`. With `key*` put back, saved mail whose key the backup lacked never opened.
- A killed device's `mail.db` that was opened under an earlier `key` lost its log, and with it the last commits.
- A restored store replaced a `secrets.db` that it could not read just then, though that may have later keys than the backup.

**Cause.** A page under another key fails its authentication just as a spoiled one does. A restored store did not count as one that may lack keys.

**Fix.** A store of which no page and no log opens is left untouched (`sqlitekv.ErrLocked`). Such a `secrets.db` is renamed to `secrets.db.locked-*`. Every start tries those, takes the keys of one that opens,
and removes it. A wipe removes them too. A restored store waits for a `secrets.db` that cannot be read, as a damaged one does, and so does either if a full disk keeps that file from being repaired.

**Cost.** A `secrets.db` that is spoiled in every page stays until the user deletes it, and each start reads it. No key in the folder opens it, so it gives a thief of the phone nothing.

**Not covered.** A healthy store still replaces a `secrets.db` that it cannot read, since that file must not outlast an erasure. If an older `mail.db` was put back by hand at that very start, nothing shows it.

**Tests.** `TestARestoreWithoutTheLaterKeyFileKeepsTheKeysThatItCannotOpen`, `TestAStoreThatIsOpenedWithoutItsKeyKeepsItsLog` and `TestARestoredStoreWaitsForASecondFileOfKeysThatCannotBeRead`.
