# A device on a full copy-on-write disk cannot delete (K35)

Open. `cases/bug-known-full-btrfs-disk-cannot-delete` shows it.

**Who found it.** The project's own [journal](small-disks-jam.md), and then that script.

**How it shows.** Another program fills a btrfs disk, and keeps writing. All eight deletions fail, and say that the disk takes no writes. No mail is lost. If that program has stopped
before the device meets the full disk, seven of eight worked, in one run on a very busy machine.

**Cause.** On such a disk even a rename needs room, so the reserve cannot become the log. The store gives the reserve back, and the other program takes it.

**Tried.** A build that marked the folder for writing in place, and kept 512 KiB of log and 64 spare pages written ahead. All eight still failed: the list of ages had to grow, the rename failed, and the reserve went as before.
Writing that list ahead too might do for btrfs, but not for files that are there already, after a snapshot, or on ZFS. Where no write is in place and each freed byte is taken, no program can store a deletion.

**Test.** `TestKnownADeviceDeletesOnAFullDiskThatNeverWritesInPlace`.
