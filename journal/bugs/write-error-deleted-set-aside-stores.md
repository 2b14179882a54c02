# A write error deleted the stores that a relay had set aside (D2)

**How it showed.** Four seconds of failing syncs removed every folder in `data/damaged/`, with 58 GiB free.

**Cause.** The store reports no room after any failed write, so that the relay refuses mail. The daemon took that figure for the disk's, and made room.

**Fix.** Only the file system's own count of free bytes, or its own "no space" error, removes anything.

**A wrong guess.** The first test failed every write, and passed without the fix: the removals failed too. It now fails only syncs.

**Test.** `TestWriteErrorsOnARoomyDiskRemoveNothingThatWasSetAside` in `internal/relay/daemon`.
