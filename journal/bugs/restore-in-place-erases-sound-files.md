# A restore in place erases sound files

Found by an independent test of the fixes to a device's folder.

**How it shows.** A folder has lost `mail.db` alone, and its backup has a bad sector in a photo. `restore` says that the backup is damaged, and the
photo is lost, though the folder had its file whole.

**Cause.** `unpack` in `app/devicedir/restore.go` keeps an entry whose checksum fails. Nothing tries the folder's file of the same name, which is then
replaced or swept away.

**Script.** `cases/bug-ops-restore-in-place-erases-sound-files`.

**Fix.** A restore takes the folder's own file in place of one that is damaged in the backup. That costs nothing.

**Test.** `TestARestoreInPlaceKeepsAFileThatTheBackupHasDamaged`.
