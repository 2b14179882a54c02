# A life lost an hour on a failing disk

Found by seed 9329494 of `TestHarsh`, at 8343c290. It was a fault of the check.

A phone booted from a disk that took no writes. Its clock was put an hour forward, and its program was restarted. It counted that hour as time for which it had been off.

The story says "the disk works" before the restart, so the first guess was a commit that the product had put off. That was wrong. The line is about the disk from before a restore.
The restored copy had inherited the fault, and was still failing.

So the disk was byte for byte what it had been before the boot, and the phone had the same inputs as one that had been off for an hour. No rule can tell those apart,
and the [threat model](../../docs/threat-model.md) says so. The check already allowed for a full disk, and for a start that died before its first commit. It had left out a failing one.

It now excuses this only if the last run's store was failing when it ended, and the disk has no trace of that boot.
`TestAClocksJumpMayShortenALifeOnlyIfTheDiskTookNoWriteSinceTheBoot` shows that a disk which recovers gets no excuse, and loses no time.
