# A device with little room jammed for good

Covers jam-backlog-jams-a-small-disk, jam-many-photos-jam-a-small-disk, jam-upgrade-jams-with-the-stated-room, jam-expiry-jams-a-full-disk,
jam-large-delete-on-a-full-disk, jam-cancel-on-a-tight-disk-stops-the-device, jam-repair-needs-a-second-copy,
jam-read-only-folder-with-expired-mail, jam-started-read-only-never-writes-again, jam-unreadable-attachment-fills-the-disk, jam-another-writer-takes-the-reserve,
jam-folder-jammed-by-the-last-release-stays-so and K27.

**Who found it.** Independent tests of the folder and the commands, on small file systems.

**How it showed.** The device could not send, receive or delete, even after a restart.

**Cause.** The log took the room that emptying it needed. Room was looked at and not taken. One transaction's log has every page that
it touches, so a large deletion outgrew the reserve. And a commit that fails holds up every later one.

**Fix.**
- A commit first takes its new pages in the main file, and never grows into the last 256 KiB.
- `Store.Take` grows the reserve for what it promises, so another program can't take that.
- A commit whose log does not fit is stored as one compressed intent, and applied in steps, deletions first. It stays atomic.
- On a full disk the reserve becomes the log, which is overwritten and not cut. Only the room for a growth is given back, just before it is used.
- A damaged large value costs its row in place. A store that can't be repaired on its disk is read from memory.
- The upgrade builds the index before it gives up the old files. A store that opened read-only writes once it can, and closes without failing.
- A file that can't be read fails its send. Expiry at a start is one pass, and was quadratic.

| Write | Why it fits |
| --- | --- |
| A received letter, with its index rows, traces and a team's list | takes room, and leaves 64 KiB for sending |
| A fetched page; a file to send; a send, a post, an automatic message; a draft | takes room |
| A cancel that moves later messages; the card of a new name | takes room |
| Deleting, declining, expiring; acks and receipts; sealing again; building the index again | hardly grows the store, so it goes in steps |
| Stamps, history, segments' headers, read marks, timers, known names' records | a few rows, from the 512 KiB that is never promised |
| The roster and the key | overwritten in place, with a reserve of their own |

**Cost.** The reserve is 1 MiB, and was half that. New pages are written as zeros first. On a full disk the log is written twice, the second time as zeros.

**Dropped.** Splitting each large operation into steps in the core: acks, cancels and salvages would each need a state to resume from.
The first fix gave the whole reserve to the file system for a commit, and an independent attack showed that a program which keeps writing takes it.
The seeded test had spared the device those moments, and no longer does. With them in, it also found room that was counted in the log and then freed,
and a checkpoint that could not lengthen `mail.db-ages`.

**N2.** A damaged page of `mail.db` still needed room for a second copy before anything could be deleted. It is now [repaired in place](../repair-in-place.md).

**A folder that 2.0.0 has jammed** had a log whose pages had no room, and a backlog of texts was enough for that. The store now moves the live frames into spent ones, cuts the log,
and repeats that until the main file has every page (`sqlitekv/unjam.go`). If another program takes the room midway, the store is read from memory and goes on at its next start. Six
folders that the real 2.0.0 had jammed could then delete, with no room added. 2.0.0 [refuses](going-back-midway-lost-mail.md) a folder that a crash has left midway.

An independent attack found two faults in it. The emptied log gave its room to another program (jam-unjam-gives-its-room-away): only what the pages need is now cut off, and the rest
stays as zeros. And a store that was read from memory reported damage once room was made (wrong-half-unjammed-store-called-damaged): it now opens its files again.
A program that takes each cut's room as it is freed can still leave the store to be read from memory.

**Two such folders stayed jammed (N3).** One with a `mail.db` over 128 MiB was left alone, because a squeeze that loses its room is finished in memory. The copy in memory now holds only the blocks that
it changes, so that bound is gone. One whose log has under 16 spent frames needs room from elsewhere, and now gets the reserve's. With no spent frame, no reserve and no free block, nothing can be written
safely, and the threat model lists that as a limit: 128 KiB is enough, with room for the list of ages.

**Left.** A file system that [never writes in place](full-btrfs-disk-cannot-delete.md) still gets the whole reserve back for a commit, where another program can take it.

**Tests.** `smalldisk_test.go` in `device` (seeded), `faults_test.go` beside it, `sqlitekv/room_test.go` and `unjam_test.go`,
`TestAConversionLeavesADeviceThatWorksOrIsRefused`, `localapi/unreadable_test.go` and `expiry/start_test.go`.
