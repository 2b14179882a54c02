# A second restore of one backup can use positions again (open)

Covers mail-second-restore-of-one-backup-reuses-positions.

**Who found it.** An independent test of the leap after a restore.

**How it shows.** A standby takes mail while it reaches one relay, and both are lost. The same backup is restored again, and gives 150 of those positions to other messages.

**Cause.** The leap is a fixed million, made at the first message. The stamp that the standby showed all owners at its start does not cover it.

**Not tried yet.** To leap before that stamp, or by a random distance.

**Test.** `TestKnownASecondRestoreOfOneBackupUsesNoPositionOfTheFirst`.
