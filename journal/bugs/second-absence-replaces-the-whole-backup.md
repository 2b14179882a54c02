# Files that are away a second time cost the backup that has them

Found by an independent test of the fixes to a device's folder.

**How it shows.** The files of `mail.bulk` are away, and come back while the device runs. The next backup has them. When they are then lost, `backup`
replaces that only copy, keeps nothing, and exits with 0.

**Cause.** `noteAway` in `platform/kv/sqlitekv/damage.go` skips `forgetCopies` for a row that is already reported, and the report is put right only at
a start.

**Script.** `cases/bug-ops-second-absence-replaces-the-whole-backup`.

**Fix.** Each backup first takes the files that are back out of the report, so their next absence is news. That costs nothing.

**Test.** `TestAStoreCoversNoCopyFromBetweenTwoAbsencesOfAFile`.
