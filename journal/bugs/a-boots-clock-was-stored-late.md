# A timed message lost an hour of its life

**Found** by `Harsh` seed 4004044 at 0557dd41.

**Cause.** After a reboot a device asks the wall clock, once, how long it was off. It left the answer to the next lazy
commit. Its disk failed within that second, its clock then jumped by an hour, and the next start asked the wall clock again.

**Fix.** A start syncs the clock at once. A disk that takes no write from the boot onwards still leaves it to the wall clock.

**Test.** `TestAStartStoresTheClockOfItsBootAtOnce`.

**Again,** in `Harsh` 8021189 at 38f5436f, where it cost 60 days. The disk was slow, and the program was killed 2.6 s after its
start, before that commit. No rule can mend this one. The disk is then byte for byte what it was before the boot, and the clocks read as
they would after 60 days switched off. A phone that really was off must erase its expired mail before it shows any, and without a relay's help.

Giving the time back once relays have said it was weighed. It cannot bring back what the start has erased, and it would let two relays lengthen a life.

So the check counts a start as the first of its boot if the earlier ones died within one commit's time, and stored no clock.
It no longer excuses a device that had stored no clock before its boot. `TestAJumpOfTheClockCostsALifeNothingOnceItsBootHasCommitted` shows both sides.
