# A store outlasts a full disk, and notices damage

**Problem.** Pebble ends the process when it cannot write its log or its manifest. Under a supervisor, a full disk would
become a crash loop, and the relay could not even deliver the mail whose deletion would free the space.

**Options.** These were weighed by reading Pebble's source, and only the third was built.

1. *Catch the fatal call.* It comes from Pebble's own goroutines, with its locks held, so the store could not be closed.
2. *Retry the write beneath Pebble.* That is sound for a write, but not for a sync: after a failed one the kernel may
   have dropped the pages, and the next reports success.
3. *A breaker beneath Pebble.* After the first failure nothing more reaches the disk, which stays as a crash would have
   left it. Pebble is told that all is well and goes on serving reads, while commits fail. Once the disk takes writes,
   the store is reopened from its files. A 64 MiB ballast is released to make room for that.

**What the tests found.** They cut the power, or fill the disk, ahead of every write and sync, and flip bits in every file.

- A cut that keeps a random part of what is unsynced kept the marker of a new manifest and lost the manifest. Pebble
  syncs the folder once for both. The breaker now syncs it before the marker too.
- With a bit flipped near the start of the manifest, Pebble opened an empty store without an error: it takes damage for
  a torn write. Tables on disk with no commit in the store now count as damage. Each commit also replaces a marker key,
  so that a run missing from the middle shows. Commits missing from the end do not show. That is an old disk, which
  rule 11 repairs. The numbers in [our own log](commit-log.md) have since replaced the marker and the count of tables.
- On a full disk a manual compaction never returned, because failing automatic ones kept its turn. It held the lock that
  reopening needs. It is now cancelled when the breaker trips.
- Checksums on bbolt's values were thought to be enough. In 9 of 600 damaged copies a key was silently absent. Reads now
  check the order of the keys around them, and opening a file of up to 64 MiB counts its keys. That leaves 0 of 600.

- Counting was not enough either. Fuzzing changed one page's count of entries, bbolt read past that page into one of an
  earlier commit, and the store opened a commit back with every checksum good. The count became a sum of all entries'
  checksums and the commit's number.
- A test that copied each page over each other one never returned: a branch pointed at itself, and bbolt followed it
  without end. Opening now walks the branches first.
- Fuzzing later changed the length of bbolt's list of free pages. bbolt tried to allocate an exabyte as it opened, which
  ends the process past any recovery. The file is now checked through a reader, which loads no such list, and no page
  may be both listed and in use.
- On a real tmpfs of 420 MiB that another program filled, a relay with 7,816 letters stored a new roster. Killed and
  started again, it gave up its ballast, delivered all 8 of its whole messages with both cellmates stopped, and made
  the ballast again once there was room.

**A damaged meta page.** bbolt then uses the other one, which may be a commit older, and says nothing. Committing
everything twice would double a phone's syncs. Refusing to open would cost the whole inbox for the sake of one commit.
So `Open` fails once, says what may be lost, and mends the page. It cannot tell which of the two pages was the newer.

**A failed sync in bbolt.** If the sync of a meta page fails, bbolt's rollback reads its list of free pages from that very
page, so the retry may overwrite the commit before. Linux never writes the page again. A test that puts the older page
back, as the kernel may, ended in "page 2 already freed". Reopening would mend it too, but lets go of the file's lock and
of its readers. Instead the next commit first writes and syncs both meta pages as the failure left them. A restart in
between forgets that.

**Other file systems.** We ran the `demo` workload, cut to one cell, on ext4 (4 KiB sectors, and `data=journal`), ext3,
XFS (4 and 16 KiB sectors), btrfs, overlayfs, tmpfs and ramfs. The log's fall-back from `O_DIRECT` needed no change. Reading
for those runs found two faults, which were fixed first: a file system that reports no blocks passed for full, and one
without `fallocate` never got a ballast. These runs cut no power. ZFS and NFS were not at hand.

We also failed the disk beneath the file system, by filling the tmpfs that held a sparse image of ext4, XFS or btrfs. Both
stores refused commits, took them again once there was room, and after a remount held exactly those that they had confirmed.

**Files that vanish, and reads that falter.** A sync of a deleted file succeeds, so each commit now checks that its log still
has its name. Counting links would be cheaper, but misses a folder that is renamed. One failed read used to set a whole store
aside, and shared storage fails for all its relays at once. A read is now tried three times, and then the whole store is read
again, for up to a minute. What is set aside goes as soon as the refill needs its room.

Devices have since left bbolt: see [their store](device-store.md). That one still took three failed reads in 20 ms for damage. A test
that failed a few reads at each place in turn lost up to 60 of 361 rows, because the log was cut at the first unread frame. It now reads
each such place again, for two seconds and while the file reads elsewhere, before it gives anything up.

## Details that `docs/devices.md` gave until 5.0.0

| trouble | what the device does |
| --- | --- |
| A message does not fit. | An incoming message waits at the relays, with its sender's later mail, while other mail moves. `status` says how much room it needs, which is about 3.5 times its size. An outgoing message is refused. A file that you send takes twice its size until it is saved. |
| The disk is full. | Deleting and cancelling still work. They use the room of `mail.reserve`, which then lies in `mail.db-wal`. If 2.0.0 had no room to empty `mail.db-wal`, this release empties it without more room, or with a little more. |
| The disk takes no writes. | Mail can be read. If `run` is running, a send that failed for this reason still goes once writes work. So repeat it only with `--id`. |
| The disk has no free inode. | It keeps attachments and long texts in `mail.db`, and goes on. |
| The folder cannot hold a socket, as when it is read-only or on exFAT. | It puts the local API's socket into `driftwood/` in the user's cache folder, or else in `$XDG_RUNTIME_DIR`. |
| The folder is moved or removed while in use. | It stops, and confirms nothing more. |
| The whole disk fails to read. | It waits for ten seconds, and then stops. It gives nothing up. |
| A bit flips. | It mends that, and warns for a week. |
| A page of `mail.db`, or a long text's file, is lost. | The received messages in it are lost, and `inbox` names their positions. An attachment is fetched again if it was still coming, and otherwise shows as `lost`. A file that it had sent still reaches its recipient, if it was saved. The device keeps two copies of all else. If both are lost it stops, and after a restart it sends what is undamaged. A sent message that it can neither account for nor send again shows as `abandoned`. |
| A page is older than the rest, or `mail.db-wal` has lost commits. Copying a running device's folder can cause that. | It may stop. After a restart it keeps what is undamaged, warns, and never reuses a position. |
| A page is damaged, and the disk is full. | The device repairs `mail.db` in place, with the room in `mail.reserve`. For some seconds that takes up to three times as much memory as `mail.db` is large. If Linux has less free, it asks for room instead. |
| A page is damaged, and the disk is read-only, or is full and `mail.reserve` is gone. | Mail can be read, if `mail.db` is under 128 MiB and has lost only received messages. A write fails, and its error says how much room the repair needs. |
| A file of `mail.bulk/` is missing, unreadable or cut short. | It warns for a week, and shows the received mail in that file as lost until you delete it. Whenever you put the file back and start the device again, that mail is whole. Outgoing mail, drafts and unsent texts wait for their files until you cancel or delete them, and later mail passes them. If both files of anything else are missing, such as a large team's list, it stops when it needs them. Put them back, or make the empty file `mail.bulk/lost` to give them up. |
| `mail.bulk/` is missing. | It gives nothing up. It stops when it needs a file from there, or takes no mail and says why. Put the folder back, or make an empty one to go on without that mail. |

## Details that `docs/relay.md` gave until 5.0.0

| Trouble | What the relay does | What you do |
| --- | --- | --- |
| The store is damaged. | It reads the whole store again, for up to a minute if reads fail. If the damage remains, it moves the store, unchanged, to `data/damaged/`, makes a new one, and refills that. A store that has lost only its last commits is kept, and counts as rolled back. | Check the disk. |
| The store lacks a file. | It leaves that store as it is, makes a new one from what it can read, and reports a lost store. Once it is refilled, it sets the old store aside. | If you find the file, put it back and merge. |
| Its folder is moved, unmounted or mounted over. | It stops confirming mail at once, and starts again on what it finds there. | Stop the relay before a plain `umount`, since it keeps its volumes busy. |
| The attachments' volume hangs for 20 s. | It treats the volume as unreadable, and so reports a lost store, until it answers. It goes on carrying texts. A start or a stop may wait that long. | If you mount another volume in its place, restart the relay. |
| An attachment's file is missing, corrupt or unreadable. | It reports a lost store, keeps trying to read the file, and replaces it with a copy from another relay. It never deletes the file for that reason. | If you put the file back, the relay reads it within a minute. |
| The disk is full. | It refuses new mail, and goes on delivering, also after a restart. To make room it deletes files that it has handed to other relays, and then uploads that have stalled. | Free some space. It resumes by itself. |
| Inodes run short. | It refuses attachments and long texts, which take one each, when a quarter or 2,048 are left, whichever is less. | Free some. It resumes by itself. |
| It cannot store a new roster. | It stops telling devices that their roster is current, and talks to no relay that the new roster burns. | Free some space, or mend the disk. |

`/health` is 503 while attachments are refused for want of room or for a failed write, and when a disk has not
answered for 20 s.

The relay takes these precautions:

- It reads its whole store in the background, at 1 MiB/s with an hour's rest between passes, to find damage
  early.
- It reads each attachment back before it confirms it, and reads them all in the background. It checks that
  none is missing every 10 s, and before each status.
- It deletes a file that its store does not list only once it is settled and has lost nothing.
- It reserves the room for a whole attachment when that begins to arrive.
- On Linux it holds 64 MiB and 32 inodes in its store's `ballast` files, which it gives up if something else fills the disk or a quota.
