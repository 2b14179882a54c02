# A backup, a passphrase or a saved file was confirmed, and was no good

Covers mail-backup-copies-damaged-identity, mail-backup-across-a-reopen-is-torn, mail-backup-through-a-link-goes-stale,
mail-backup-omits-unlisted-bodies, trust-interrupted-backup-leaves-a-hidden-copy, mail-restore-replays-an-old-log,
mail-cancelled-message-sent-after-restore, mail-passphrase-file-locks-out, mail-passphrase-with-a-space-locks-out,
mail-passphrase-fails-yet-takes-effect, K38, mail-interrupted-save-leaves-a-short-file and mail-saved-file-name-is-not-synced.

**Who found it.** Independent tests of the folder, the library and the commands, some after reports against other programs.

**How it showed.** `backup` replaced a good file with one that could not start, or lacked its bodies. `restore` blended in an old log.
A passphrase that was accepted never opened again. Ctrl-C left half a file under its name.

**Cause.** Files were copied raw, and only the zip's checksums were compared. The command, JSON and the key each changed a passphrase in their own way.

**Fix.**
- A backup reads the whole store first, and fails once if that finds mail lost, so that the earlier file stays. Its keys come from memory.
  It fails if the store was closed meanwhile, or its files can't be listed. It is read back, follows a link, and has a visible draft.
- `restore` opens the keys first, clears the folder's leftovers, reads the whole store, and says what is damaged and what is still to be sent.
- `Secret.spellings` alone turns a passphrase into bytes. It also tries those of 2.0.0. A new one that could not be typed again is refused.
- A change that fails puts the old record back, and says which secret is in force.
- A saved file is written as a draft, synced, linked to a free name, and its folder synced.

**Cost.** A backup and a restore read the store once more. A wrong passphrase with unusual letters takes up to three tries of Argon2.

**Left.** A restored folder can't know of a later cancel, so `restore` can only say so. A folder that 2.0.0 locked with a trailing blank
opens through the library or the API, as it did, and not from a command. A disk that could not take a repair is backed up unchecked.

**Tests.** `backup_test.go` and `spellings_test.go` in `devicedir`, the two of snapshots in `sqlitekv/ages_test.go`, and `savefile/draft_test.go`.
