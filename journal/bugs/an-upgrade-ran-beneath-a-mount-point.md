# A relay's upgrade ran beneath a mount point

**How it showed.** A relay of 2.0.0 that was upgraded while its volume was away made a new store in the empty mount point, moved its stand-in's mail there, and served. The volume's return hid all of that.

**Cause.** A relay waits only for the volumes on its list, and 2.0.0 kept no list.

**Fix.** In the folder of an earlier release, an empty `data` or `data/store` that is no mount point counts as a volume that is away. The operator mounts one, or removes the empty folder.

**Left.** An empty `data/blobs` is also what a relay has once all its attachments are delivered, so it shows nothing. The upgrade's steps say to mount the volumes first.

**Test.** `TestAnUpgradeWaitsAtAnEmptyFolderWhereItsStoreShouldBe`.
