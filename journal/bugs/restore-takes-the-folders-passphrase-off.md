# A restore in place takes the folder's passphrase off

`cases/bug-ops-restore-takes-the-folders-passphrase-off` shows it.

**Who found it.** An independent test of backups.

**How it shows.** A folder is locked after its backup was made, and later loses `mail.db`. `restore --passphrase-file`
exits with 0, and leaves the folder unprotected without a word. Later mail can be read with no passphrase, even if
`run` is still given one.

**Cause.** `restoreKeys` in `app/devicedir/restore.go` writes the backup's key record over the folder's sound one.

**Fix.** A folder that has a secret keeps it. Whoever has forgotten that removes `key` and `key.copy` first, and gets the backup's.

**Test.** `TestARestoreInPlaceKeepsTheFoldersSecret`.
