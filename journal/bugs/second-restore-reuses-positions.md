# A second restore of one backup used positions again

Covers mail-second-restore-of-one-backup-reuses-positions.

**Who found it.** An independent test of the leap after a restore.

**How it showed.** A standby took mail while it reached one relay, and both were lost. The same backup was restored again, and gave 150 of those positions to other messages.

**Cause.** The leap was a fixed million, made at the first message. The stamp that the standby had shown all owners at its start did not cover it.
The same went for the longer leap of a replacement that was backed up before its first message.

**Fix.** Until a restored device has made its leap, its stamps cover the furthest that it can go. So the next restore goes on above it, if any owner that answers
has heard from it at all. The leap also has a random part, of up to four million.

**Cost.** A restore takes up to ten million positions, and took one. A phone's range has room for over a hundred.

**Left.** If no owner that answers has ever heard from the first standby, nothing tells the second of it. Its positions may then be lower, and a script that goes on from the
first's is refused. Two standbys with a thousand messages each meet once in 2,000 times. `TestKnownEachStandbyGoesOnAboveOneThatNobodyHeardOf` shows the lower positions.

**Tried, and failed.** Taking no letter until two owners have seen the restored phone's stamp. It was built, and a restored phone that reached one relay then got no mail at all:
`TestASecondRestoreAvoidsThePositionsOfAFirstThatNobodyKnowsOf` waited in vain for 250 texts. Nor is it a whole fix, since the one owner that both standbys reach may lie.
Mail that is held back for good is worse than a position that is refused.

Without such a wait no rule can keep the order. The second standby starts from the same bytes as the first and hears nothing of it, so only its clock differs.
A leap by the clock is outrun by a backlog, or undone by a wrong clock. Two standbys would then give the same positions to different messages, where the random leap only has a script refused.

**Tests.** `TestASecondRestoreOfOneBackupGoesOnAboveTheFirst` and `TestASecondRestoreAvoidsThePositionsOfAFirstThatNobodyKnowsOf`. They replace the known bug's test, which passed on an empty inbox.
