# A flipped bit in a backup's mark was reported as lost mail

**Who found it.** An independent test of backups gave the lead.

**How it showed.** `restore` said that the backup was damaged and that the inbox would name what was lost. All of it had been restored.

**Cause.** The warning went by the checksums of every entry. A restore takes nothing from the mark, which only tells whose backup a file is.

**Fix.** That check passes over the mark. A new backup is still read back whole. It costs nothing.

**Test.** `TestARestoreWarnsOnlyOfDamageToWhatItTakes`.
