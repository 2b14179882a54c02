# A timed message lost an hour of its life

**Found** by `Harsh` seed 4004044 at 0557dd41.

**Cause.** After a reboot a device asks the wall clock, once, how long it was off. It left the answer to the next lazy
commit. Its disk failed within that second, its clock then jumped by an hour, and the next start asked the wall clock again.

**Fix.** A start syncs the clock at once. A disk that takes no write from the boot onwards still leaves it to the wall clock.

**Test.** `TestAStartStoresTheClockOfItsBootAtOnce`.
