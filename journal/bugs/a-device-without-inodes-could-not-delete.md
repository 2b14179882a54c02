# A device without free inodes could not delete

Covers `v4-disk-a-device-with-no-free-inodes-cannot-delete` and `v4-report-disk-without-inodes-cannot-delete`.

**How it showed.** A photo arrived on a disk that had bytes and no inode. Deleting then failed, and texts stopped.

**Cause.** A large value goes to a file of its own. That file could not be made, and a commit that fails holds up every later one.

| Option | Why not, or why |
| --- | --- |
| Count inodes as room | Another program can take the last one between the look and the commit, and the jam is back. |
| Hold spare files, and rename them | A photo takes a file for each commit, so any number runs out. |
| **Keep the value in its row** | Chosen, if the disk has four times its bytes free. The format has always allowed it, and the photo arrives. |

**Cost.** Such a value is written twice, and deleting it takes as much room in the log. A page of an attachment has 256 KiB.
On a simulated disk that then ran out of bytes too, a value of 900 KiB was still erased. One of 4 MiB was hidden, and erasing failed with an error until there was room.

A stopped device had a second need: each command opens a socket, in the folder or the user's cache folder, and those usually share a disk. It now tries `XDG_RUNTIME_DIR` as well.

**Also checked.** A device's store that fails to open on a misread is left whole (`TestAnOpeningThatFailsOnAMisreadErasesNothing`, which passed before too). Its second try at a wrong page came from the cache, and now comes from the disk.
A page that reads wrongly both times is still given up, and reported. Keeping the damaged file would keep mail that its user later deletes.

**Tests.** `TestADiskWithoutInodesTakesLargeValuesAndDeletions`, `TestASocketIsServedThoughNeitherTheFolderNorTheCacheCanHoldOne`.
