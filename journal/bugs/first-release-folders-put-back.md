# A folder of 1.0.0 that was put back

Covers wrong-upgrade-again-after-going-back and mail-old-release-backup-reuses-positions.

**Who found it.** Independent tests of the upgrade.

**How it showed.** Put back over its upgraded self, it was called damaged. Put back from a backup, it gave no warning and used positions again.

**Cause.** The earlier upgrade's key said that plain files must not be believed. And 1.0.0 made no stamps, so nothing bounded the lost folder's positions.

**Fix.** An unprotected folder is converted again. A protected one says which two files to delete, since a secret must not come to vouch for
plain files that anyone could have put there. A converted folder that finds a gap warns, and leaps by a billion positions. No cost.

**Dropped.** Leaping at every upgrade, which would move every device's positions for the sake of a few.

**Open.** Other senders' mail that comes before the gap is found takes old positions (`TestKnownABackupOfTheFirstReleaseReusesNoPositionBeforeItsGap`). A reader that passes its last message's id is told.

**Tests.** `TestTheFirstReleasesFilesCanBePutBackAndUpgradedAgain` in `devicedir`, and `history/converted_test.go`.
