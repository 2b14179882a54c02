# A relay whose upgrade was killed kept two stores

**How it showed.** Of 40 relays that were killed during their upgrade, 2 kept the old store beside the new one.

**Cause.** The upgrade named its new store first, and barred old releases a moment later. After a kill between the two, the old program could still start. It changed the old store,
which the new program then rightly kept for `merge`. Any mail that it had taken waited there.

**Fix.** Old releases are barred once the copy is whole, and before the note names it. After a kill between those, the next start copies again.

**Test.** `TestOldReleasesAreBarredWheneverAnUpgradeHasWrittenItsNote`.
