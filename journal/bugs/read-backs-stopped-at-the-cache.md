# A file was checked in the system's cache, and not on its disk

Covers `v4-report-backup-is-checked-in-memory-only`.

**How it showed.** A worn stick took a second backup without an error, and did not keep it. `backup` exited with 0, and the only file restored none of 4 messages.

**Cause.** The check read the pages that the write had left in memory. The signer's check of a new successor key did the same, and a file of pouches, a roster and a saved attachment were not read back at all.

**Fix.** `durable.Fill` hashes what is written, syncs it, drops the cache, and compares what the disk gives. Every file that `WriteFile` or `CreateFile` makes goes through it, as do pouches and saved attachments,
and an older file is replaced only afterwards. A backup and a key file are always read past the cache, so checking a copy that `cp` has just made tests that copy's disk. So is a restored store before it takes the folder's place.

| Option | Why not |
| --- | --- |
| Drop the cache in `backup` alone | It mends the one command. |
| `O_DIRECT` | tmpfs and some FUSE drivers refuse it, and it needs aligned buffers. |
| Hash the file before and after the drop | A large file may have left the cache already, and both hashes would then be of the wrong bytes. |

**Cost.** One more read of each such file.

**What is left.** Only Linux drops the cache. A stick's own cache, or that of the device beneath a FUSE driver, can still answer. The relay's background reading of its store and files goes through the cache.

**Tests.** `TestEveryReadBackReachesTheDisk` counts the blocks that the disk gives, and `TestAFileThatTheDiskHasNotKeptIsAnError`.
