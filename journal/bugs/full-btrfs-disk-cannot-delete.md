# A device on a full copy-on-write disk could not delete (K35)

Fixed for btrfs, unless a snapshot shares the store's blocks. For such a snapshot, and for ZFS, it is a stated limit.

**Who found it.** The project's own [journal](small-disks-jam.md), and then `cases/bug-known-full-btrfs-disk-cannot-delete`.

**How it showed.** Another program filled a btrfs disk, and kept writing. All eight deletions failed, and said that the disk takes no writes. No mail was lost.

**Cause.** On such a disk even a rename needs room, so the reserve could not become the log. The store gave the reserve back, and the other program took it. Each of these was tried 16 times there:

| Always worked | Always failed |
| --- | --- |
| Overwriting a file that is marked `chattr +C`, the first write to allocated blocks, and cutting a file | Overwriting any other file, or a marked one of 1 KiB, renaming, and making an empty file |

**Fix.** On btrfs the store marks its three files, and copies those that have data already. It has no reserve there, and keeps 1 MiB of log and 64 pages as zeros. All eight deletions now work.

**Cost.** The first start copies `mail.db`, once there is room. Each log is overwritten with zeros. Btrfs keeps no checksums for a marked file, so a mirrored volume cannot mend it. The store has its own checks.

**Failed attempts.** Marking the folder, and still renaming the reserve. And a list of ages that was cut to 1.5 KiB, which btrfs then kept among its own records.

**Why the rest cannot be fixed.** Where every write needs a new block and another program takes each one, a program can only free whole blocks. A short text shares its block with other mail, so nothing can erase that text
and keep the rest. A block for each message would not do either: the index has its words, and must be rewritten. The device says that it has not deleted, and does so once it can.

**Tests.** `pinned_test.go` in `sqlitekv`, and `TestADeletionOnAFullDiskThatNeverWritesInPlaceFailsAndIsDoneOnceThereIsRoom` for what holds there.
