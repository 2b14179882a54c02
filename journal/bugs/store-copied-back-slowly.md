# A store that was still being copied passed for damage

Covers `mail-store-copied-back-slowly-is-set-aside` and `mail-stand-in-lacking-a-file-is-set-aside`.

**Who found it.** An independent test of the relay's folder.

**How it showed.** A copy back into `data/store` paused for 9 s within a table or a log, at all three relays. The stores were set aside, and 0 of 5 saved texts arrived. The same followed
if a table of the stand-in was away for one start.

**Cause.** Only a missing name counted as "not whole", and only in the data folder. Any other store was opened for writing, which replaces its logs, or was set aside.

**Fix.** Once a relay has a stand-in, it takes back only a store that opens whole when read: a short table, manifest or log leaves it alone, like a missing one. A new row says that the log's end file
exists, which tells a copy that has yet to reach that file from a store of 2.0.0. A stand-in, or a store in `merge/`, that lacks a file is not opened. With no other store the relay
refuses to start, and names the folder.

An independent test of this fix (`mail-half-copied-store-of-2.0-loses-its-log`) put back a store of 2.0.0, which has neither the row nor the end file, and lost its log. Such a store now counts as
cut if a log's size is not one that the store makes, or if Linux says that a process has the log open for writing. That alone still lost 7 of 10: what could be read passed for
the missing store, so the loss ended and the copy was set aside. What is read from a cut store now counts as lacking commits, and brings no stamps along: with them, the whole store could no longer end the loss.

The same test (`mail-store-lacking-a-file-is-set-aside-on-a-tight-disk`) found that with under 768 MiB free, the rule for leaving a full stand-in set such a store aside at once. It now waits
until the stand-in refuses mail.

**Cost.** One more checkpoint in a store's life, and one more read of a store before it is merged. A damaged store that is put back is set aside only after the refill.

A copy that had died still passed for whole: that is [a bug of its own](broken-off-copy-passed-for-whole.md).

**Dropped.** Leaving every damaged store alone, with or without a stand-in: plain damage would then be refilled on the key's small disk and written twice. So a relay that is first started
while the last file of a copy is half written still sets that store aside, in `damaged/`. Telling a short log by its size alone: a paused copy often ends on a round one.

**Tests.** `internal/relay/daemon/halfcopied_test.go` and `TestAHalfCopiedLogOfAnyReleaseIsNotTakenForWhole`.
