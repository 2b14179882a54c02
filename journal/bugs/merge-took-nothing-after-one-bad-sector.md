# `merge` took nothing after one bad sector

**Found by** an independent test of the operator's tools: `bug-ops-merge-takes-nothing-after-one-bad-sector`.

**How it showed.** Two relays lost their disks. One came back with a bad sector in its log, and `merge` brought back 0 of 60 saved letters. The same log cut off at that sector gave 46.

**Cause.** A merge opened its source as a relay opens its own store, and so stopped at any damage.

**Fix.** `merge` opens it to be salvaged (`pebblekv/salvage.go`). The log counts up to its first gap. The tables are read around what fails. Such a store never counts as whole, so the command exits with 1, and the relay still says that it lost its store.
A start does not salvage, since it should wait for a disk that may recover.

**What is left.**
- Commits behind a gap in the log are not taken. They may name a sender whose card was in the gap, and a store with such a letter cannot be loaded.
- For the same reason, damage that hides the senders' cards, or whose store it is, still gives nothing. Those rows fill few blocks.
- Pebble does not open a store that lacks a table's file, or whose newest state cannot be read.

**Cost.** A merge reads its source twice, and takes about 6 s more for each bad block, most of it in Pebble's search for a flipped bit.

**Tests.** `TestAMergeTakesWhatItCanReadOfADiskWithABadSector`, `TestASalvagedStoreGivesAllButWhatOneBadSectorHides`.
