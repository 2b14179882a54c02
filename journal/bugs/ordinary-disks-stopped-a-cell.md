# Ordinary disks stopped a cell

Covers `v4-disk-a-restart-on-a-full-disk-delivers-nothing`, `v4-disk-no-free-inodes-jam-a-cell`, `v4-disk-a-relay-needs-hard-links` and `v4-roster-relays-that-lose-their-folder-miss-a-renewal`.

## A restart on a full disk

**How it showed.** Another program took every freed byte. After two restarts, none of 10 saved texts came.

**Cause.** A relay is ready once a cellmate has offered it everything. Each answer in that round waits for the disk, and the start's own stamp could never be synced.

| Option | Why not, or why |
| --- | --- |
| Hold the ballast inside the log, and go on appending after a start | A start needs a checkpoint before it may reuse the log. The room would also run out, and it does nothing for a disk that fails. |
| Be ready after a timeout | The relay would serve phones that were revoked while it was down. |
| Answer from memory, under the true version | A cellmate would count mail and revocations as stored. |
| **Answer from memory, under the highest version** | Chosen. Every release takes that for a peer with a newer roster: it finishes its round, and confirms nothing. |

Only a relay that is catching up on a failing store does so, and only to cellmates. The cellmate can then no longer see that the relay's roster is old, so the relay checks that itself.
Its stamp is not shown until it is stored, so meanwhile only `store.stamp` can reveal a rollback. It gives no receipt and is not settled.

The first test passed without the fix: the recipient was only cut off, and got what the killed relays had already sent.

## No free inodes

**How it showed.** 226 photos took every inode of a small ext4 disk, with 1,847 MiB free. No checkpoint could be made, so no ack was stored and no file removed.

**Fix.** Attachments are refused once a quarter of the inodes, or 2,048, are left. The ballast has 32 empty files for when another program takes the rest, and new mail may use only half of those.

## A user's quota

This was only read, and is tested on a simulated disk. `statfs` does not show a quota, so new mail could use up the released ballast. A store that has met `EDQUOT` now offers no room until it can allocate
twice the ballast. An allocation that fails part way is given back.

## Hard links

Pebble links a checkpoint's tables into place, and does not copy after `EPERM`, which is what exFAT answers. They are now renamed, which needs no link and no second inode.
A store whose first writes are refused as unsupported does not open, so the relay stops and says why.

## A lost folder of rosters

The vault takes the loss of both its files for a wipe, and so stored no roster again. The relay now looks for them each second. If they are gone it starts again within its process, on the roster that it has in memory.

**Tests.** `TestACellThatRestartsOnDisksThatTakeNoWritesDeliversAndConfirmsNothing`, `TestARelayThatCanStoreNoRosterIsNotReadyUnderItsOldOne`, `TestAttachmentsLeaveInodesForTheStore`,
`TestARelayThatLosesItsFolderOfRostersMakesItAgain`, and `ballast_test.go` and `trial_test.go` in `pebblekv`.
