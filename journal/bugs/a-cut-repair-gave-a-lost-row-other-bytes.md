# A repair in place that was cut short gave a lost row other bytes

**Found** by a second reading of [the repair in place](../repair-in-place.md).

**Cause.** A long row is lost when a page in which it goes on is bad. The repair could put a new leaf into that page while the row's old leaf was still there.
After a power cut the row seemed whole, if it had no checksum, as in a store of release 2. In the test, `integrity_check` then refused the next repair, and the store did not open.
By reading, a repair with room would have kept the wrong bytes.

**Fix.** Such pages are spared at first. The leaves that are given up are blanked in a step of their own, before those pages are used.

**Tests.** `TestACutRepairOnAFullDiskGivesALostRowNoOtherBytes` failed first. `TestAFailedWriteDuringARepairOnAFullDiskCostsNoRow` found no fault.
