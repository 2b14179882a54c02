# The upgrade of a 2.0.0 folder needed more than the stated room

**Who found it.** An independent test of the upgrade.

**How it showed.** A folder of 2.0.0 with one short undelivered text was refused with 512 KiB free, where `docs/devices.md` asked for about 2 KiB. Nothing was changed.

**Cause.** The folder had no `mail.reserve`, since 2.0.0 had run for only a moment. After a run of five seconds, the same folder upgrades with 16 KiB free.
A store promises nothing out of its last 512 KiB, and the manual had left that out.

**Fix.** The refusal is right, since the upgraded device could take no mail. The manual now states that room, and the error counts it in.

**Test.** `cases/bug-ops-upgrade-needs-more-than-the-stated-room`, which now leaves the room that the manual states.
