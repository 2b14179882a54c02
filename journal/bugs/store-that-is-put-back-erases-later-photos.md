# A store that is put back erases later photos

**Who found it.** An independent test of a device's folder.

**How it shows.** A user moves `mail.db*` away, restores a backup, and receives a photo. She runs the earlier store for a moment, to rescue an older photo, and then returns to the later one. Its photo is gone, though the sender has seen `delivered`.

**Cause.** `sweep` in `kv/sqlitekv/aside.go` sets unknown files aside only if the store reports damage. One that comes back with its own `mail.db-ages` reports none, and so erases them.

**Script.** `cases/bug-ops-store-that-is-put-back-erases-later-photos`.

**Fix.** A store erases a file that no row names only on evidence that it is its own litter (`sqlitekv/litter.go`). Either this run has let go of it, or the commit that made it never ended,
which an empty file beside it shows. Any other is set aside.

**Cost.** That empty file, and one more sync for a commit that deletes files. A crash between that commit and their removal leaves them in `mail.bulk/replaced`, unreadable.

**What failed.** The first fix began each name with a mark that the store renewed. A copy of a running store [shared that mark](live-copy-that-is-put-back-erases-the-next-photo.md) with its original's next file.

**Test.** `TestAnEarlierStoreErasesNoFileOfALaterOne`.
