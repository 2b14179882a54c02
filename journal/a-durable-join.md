# What makes a new volume's name durable

A join spends its invitation on keys that lie in the volume, and the device then acknowledges mail into it. A flush puts the volume's
bytes on disk, but the browser finds the file through records of its own. The app [waited a minute](web-device.md#when-a-join-counts) for
the system to write those back. That was no evidence: on a machine that writes back after ten minutes, a power cut lost the device.

## What the browsers do

This is from their source, and from tracing their system calls (Chromium 156, Firefox 153).

| Record | Where | Synced? |
| --- | --- | --- |
| Chromium: which folder is a site's default one | LevelDB `Origins`, in `sandbox_origin_database.cc` | No. Each write has the default `WriteOptions`. It is shared by all sites, and none can fill it. |
| Chromium: which folder is a storage bucket's | SQLite `QuotaManager`, in `quota_database.cc` | Yes, before `open` answers. The source says that this is for power failures. |
| Chromium: a folder's names | LevelDB `Paths`, in `sandbox_directory_database.cc` | Not its log. But a full buffer of 4 MiB becomes a table, which is synced with its folder and manifest. `MakeRoomForWrite` lets no write into a third buffer until the first has that. |
| Firefox: a folder's names | SQLite `fs/metadata.sqlite` | Yes. Each new name synced the journal, the folder and the database. |
| Safari | | Not looked at, since none runs here. |

## Options

| Option | Result |
| --- | --- |
| Derive the keys from the invitation and the passphrase, so that a lost join can be repeated | Not built. Mail that was acknowledged meanwhile would still be lost, and whoever saw the invitation could guess at the keys. |
| Keep a copy in IndexedDB, whose strict transactions the standard makes durable | Not built. Deleted mail would stay in the copy, and nothing says when it may go. |
| Fill the buffer, in the default folder | Not enough, because of `Origins`. |
| Put the volume in a bucket, and fill the buffer | Chosen. |

`syncNames` makes and removes a name of 64 KiB until 16 MiB are logged, which is twice what the argument needs. The trace showed four
tables synced, in 1.9 s. It runs before each join and restore. A browser without buckets skips it.

This rests on how Chromium is built, and not on a standard. So the minute's wait stays, for Safari and for a Chromium that changes.
`TestAJoinOutlastsAllThatTheBrowserHasNotSynced` empties every LevelDB log just after a join, and will show such a change.
The benchmark of power cuts no longer syncs the disk after its join, and makes its first cut within seconds of that.

A bucket is not covered by the site's own `persist()`, so each start asks for it to be kept too.

Both browsers then kept all 600 acknowledged messages through 50 stops. The early cut did cost [the app's own files](bugs/a-power-cut-just-after-installing.md).
