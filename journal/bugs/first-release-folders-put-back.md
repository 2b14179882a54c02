# A folder of 1.0.0 that was put back

Covers wrong-upgrade-again-after-going-back and mail-old-release-backup-reuses-positions.

**Who found it.** Independent tests of the upgrade.

**How it showed.** Put back over its upgraded self, it was called damaged. Put back from a backup, it gave no warning and used positions again.

**Cause.** The earlier upgrade's key said that plain files must not be believed. And 1.0.0 made no stamps, so nothing bounded the lost folder's positions.

**Fix.** An unprotected folder is converted again. A protected one says which two files to delete, since a secret must not come to vouch for
plain files that anyone could have put there. Every converted folder leaps by 100 million positions before its first new message, and one that finds a gap warns.

**Cost.** Positions skip once on every device that comes from 1.0.0.

**Failed attempt.** Leaping only when a gap was found, to spare the others. Other senders' mail that came before that took old positions.

**Also.** An independent record under load showed that a script's position was called void if it had deleted that message under 1.0.0, which kept no id
(wrong-upgraded-inbox-calls-its-position-void). Positions up to the last one at the conversion now count as the folder's own. One that 1.0.0 itself had used twice and deleted can't be told.

**Tests.** `TestAPositionWhoseMessageTheFirstReleaseDeletedStaysGood` in `endpoint`, `TestTheFirstReleasesFilesCanBePutBackAndUpgradedAgain` in `devicedir`, and `history/converted_test.go`.
