# Repairing a store on a full disk (N2)

**Problem.** A salvage built a second store. On a full disk it could not, and a damaged store cannot delete to make the room.

## What lost

Moving the sound pages from the file's end was designed and not built: long rows span pages anywhere in it. A reserve as large as `mail.db` was weighed too:
it would refuse all mail on sound phones that have less than that free.
A repair that leaves out what is being deleted was built, and failed. A large deletion comes in commits of about 120 kB, each waiting for the last, so the copy of a 2.4 MB store never
fitted the reserve. In one commit it would still have helped only a user who gave up nearly all mail. Overwriting the damaged file was dropped: it gives up the only copy, on a disk that has just lost data.
Mending the page in its tree was weighed later. A lost leaf of rows can be rebuilt from the index, but a lost branch, index page or pointer map each needs its own surgery on SQLite's format.
Making the device's own writes leave room for a copy was weighed as well. It does nothing once another program has filled the disk, and it too refuses mail on sound phones.
A repair that frees as it goes could work, by building the new trees in the old file's spent pages. It would have to write SQLite's free list and pointer maps by hand, on the only copy, and
a store that it left midway could not even be read. That risks mail to cure a fault that costs none.
Long rows need not stop a move from the file's end, if rows go in the order of the last page that each needs. But nothing bounds how far the copy runs ahead of the room that is freed, and another program can take that room. Either leaves the mail in two halves, of which neither opens.
A reserve that grows with `mail.db` while there is room, and shrinks so that no mail is refused, was weighed last. It doubles every phone's use of its disk. And on a full disk each new
message takes from it what it adds to `mail.db`, so it is too small in just the state that it is kept for. The 1 MiB that every folder has is already given up for a repair.

## What was chosen

Those designs either moved the rows or mended the trees. Neither is needed. A salvage trusts only the tables' leaves, so every other page can be overwritten with no log, and a sound leaf can stay where it is.

1. The usual salvage runs, with its draft in memory. So one piece of code still decides which rows survive.
2. Each leaf that holds exactly a run of the draft's rows stays. The other rows get new leaves. All branches, both indexes and the pointer map are made anew, whatever was damaged.
3. SQLite's `integrity_check` judges that plan before a byte is written. If it objects, the store is read from memory as before.
4. The first page is blanked. New leaves go into pages that hold no row, then the rest is written, and the first page last. A crash leaves a store that is salvaged again.

A store of 116 MB and 150,000 rows with 50 bad sectors took 8.4 s and 316 MB of memory, in one run on a memory file system. With one bad page among 1,113, the repair wrote 2 leaves and 52 branch and index pages.

**Cost.** About 700 lines that write SQLite's format, which is documented and fixed. An enroller's ledger has no `Repair` to follow a crash, so it still needs the room.

## Wrong guesses

- That the draft's rows have the file's very bytes. A lost first page takes the format with it, so the draft had no checksums, long rows seemed absent, and a power cut lost them. Rows now match in either format.
- That each page is written once. A table's only leaf is written, copied to the root and then freed. The plan wrote the free page first, and a power cut lost the rows.
- That one round is enough. The next commit moves a page into each free one, and its log must fit. So rounds go on until 16 pages or fewer are free.

## Left

If pages were put back from an earlier moment, and the power also fails during the repair, deleted rows in those pages can return. Only the index showed that they were deleted. A salvage that finds the index damaged does the same.

**Tests.** `sqlitekv/inplace_test.go` compares six kinds of damage with a salvage that has room, and cuts the power at each sync, twice over. `TestADamagedStoreOnAFullDiskCanBeDeletedFrom` is the device's.
