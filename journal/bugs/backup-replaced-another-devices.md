# `backup` replaced another device's backup, and `wipe` advised revoking the standby

**Who found them.** An independent test of the commands and runbooks.

**How they showed.** `backup --out` with the name of another device's backup overwrote it without a word. After the standby runbook, `wipe` on the first machine said to have
it revoked, which would have ended the standby too.

**Cause.** The command only checked that the file was some backup. The advice assumed that a device has one folder.

**Fix.** A backup has a mark that is derived from the folder's key, so it needs no passphrase to compare, and names nobody. One of 2.0.0 has none, and counts as the same device's if
it has the same key record, or opens to the same key with a secret that the command was given. Anything else is refused. The advice names the standby.

**Cost.** A backup of 2.0.0 under an earlier passphrase must be moved away once. The refusal comes after the new backup has been written. An app's `Backup` still writes where it is told.

**Test.** `TestABackupReplacesOnlyOneOfTheSameDevice`.
