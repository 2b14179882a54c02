# Keys of deleted mail filled a small disk (K28)

**Who found it.** The project's own journal, and then a script of it.

**How it showed.** A phone with a disk of 8 MiB deleted each text as it came. After 2,518 protected texts from six senders it took no more mail, and would not have for 32 days.

**Cause.** `crowdsDisk` in `endpoint/grants` bounded each sender's keys, and nothing bounded their sum. The second file of keys had made each take three times the room that it did in 3.0.0.

**Fix.** Keys get a share of the room that is left (`grants/room.go`). With under 16 MiB free, one sender's may take as much as is free. With under 2 MiB, all together may take three times as much.
Beyond that a leaf stays, as it did for a flood, so no key that waiting mail may need is dropped. The script's phone now takes all 6,018 texts.

**Cost.** On such a disk, mail is unprotected sooner, and then from every sender. Both ends show that. A disk that keys have already filled is freed only as they are pruned.

**Dropped.** A plain floor, under which no key is erased: a disk that is full of photos would lose its protection though its keys take nothing.

**Test.** `TestAPhoneThatDeletesItsMailHasRoomForMore`. `TestAFloodsKeysLeaveRoomForOtherMail` still holds.
