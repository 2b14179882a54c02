# A store that failed to open had its sound tables erased

Covers `v4-disk-a-misread-manifest-erases-sound-tables` and `v4-disk-store-in-a-subvolume-is-never-set-aside`.

**Who found it.** A reading of what the relay relies on in Pebble, then shown on the real programs.

**How it showed.** One bit of each manifest in a cell read wrongly for one start, and was then right again. `merge` refused all three stores, and none of 20 saved texts came.

**Cause.** Pebble takes a bad record of its manifest for a torn end, and as it opens it removes the tables that the rest named. Only our replay of the log showed that commits were missing, and by then the tables were gone.

| Option | Why not, or why |
| --- | --- |
| Open read-only first, and then for writing | The second reading can be the wrong one. It also doubles the time of a start. |
| Have `decide` refuse a store that `Inspect` calls spoiled | The same gap, and a reopening after a full disk passes no `Inspect`. |
| **Put off every removal until the log has replayed, and take back new files if it does not** | Chosen (`pebblekv/trial.go`). It sits beneath Pebble, so it covers every way of opening. |

`Verify` now opens read-only, and drops the system's cache first.

**The same mistake elsewhere.**

- What was set aside was deleted within a second on a disk with under 512 MiB free, even if all three relays had just set their stores aside. While a relay may lack mail, it now deletes that only once both
  cellmates say that they have lost nothing. A relay that cannot even make a new store for want of room [keeps it, and waits](../second-look-at-disks-and-the-desk.md).
- Older damage was deleted before the new had been moved. It now goes afterwards.
- No file can be renamed out of a btrfs subvolume, which is no mount point, so the relay exited at every start. It now tries the move, and on `EXDEV` sets the store aside within its own folder.
  Comparing device numbers would have missed a folder with a project quota, which fails in the same way.
- A compaction that met `EIO` was tried again for ever, at debug level. It now counts as a failed read does.

**Tests.** `trial_test.go` in `pebblekv`, and `aside_test.go` in `daemon`.
