# A restore prefers zeros to its folder's sound file

**Who found it.** An independent test of backups.

**How it shows.** A long text's file cannot be read during a backup, and is sound again later. After a restore in that folder the text is lost. It survives if the file was missing instead.

**Cause.** The backup stores unreadable sectors as zeros, under a good checksum. `unpack` in `devicedir/restore.go` takes the folder's own file only after a bad one.

**Script.** `cases/bug-ops-restore-prefers-zeros-to-its-folders-sound-file`.

**Fix.** A restore takes each sector that is blank in the backup from the folder's own file.

**Test.** `TestARestoreInPlaceFillsWhatTheBackupCouldNotRead`.
