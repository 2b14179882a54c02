# A courier makes room, and still refuses

**Who found it.** An independent test of a courier's room.

**How it shows.** A stick has filled a courier's disk. A member hands in a short text. The courier drops 13 of 23 pouches and has 26 MiB free, but her phone goes on warning that there is no room. Her mail misses any stop of under ten minutes.

**Cause.** `makeRoom` in `endpoint/pouches/bags.go` frees the room only for her next try. After `NoRoom`, `fromCourier` in `give.go` waits for `timers.Repost`.

**Script.** `cases/bug-input-courier-makes-room-and-still-refuses`.

**Fix.** A member that is refused tries again after 3 s, and then ever more slowly.

**Cost.** A few more pouches over the camp's network if the courier is truly full.

**Test.** `TestAMemberSoonTriesACourierAgainThatHadNoRoom`.
