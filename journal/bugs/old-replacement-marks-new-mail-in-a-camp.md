# A phone that was replaced long ago marks new mail after a reboot in a camp

**Who found it.** An independent test of [the fix for a standby's repeat in a camp](standbys-repeat-comes-unmarked-in-a-camp.md), on the real programs. That fix (203b3d7d) caused it, and the commit before passes.

**The promise.** B2 and MAIL-8: `may_repeat` marks mail that another store may have shown. That fix's cost was to last for 30 days.

**How it showed.** Two phones had been replaced 40 days before. One rebooted in a camp, and marked each new text that the other sent with an id.

**Cause.** `lostStoreShowed` in `endpoint/inbox/keymarks.go` marks such mail while `History.wary` holds. After a reboot that holds until relays have agreed on the time, however long ago the break was.
A sender that has once been replaced or restored calls itself forgetful for good.

**Fix.** `wary` goes by the last time that the relays told, which a reboot can only make too early. A period that is over by that time stays over. It costs nothing.
Only the finder's script has tried this fix on the real programs.

**Test.** `TestARebootInACampDoesNotBringAnEndedWarinessBack`.

**Script.** `cases/bug-core-old-replacement-marks-new-mail-in-a-camp`.
