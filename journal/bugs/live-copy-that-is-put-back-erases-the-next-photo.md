# A live copy that is put back erases the next photo

**Who found it.** An independent test of a device's folder.

**How it shows.** `mail.db*` is copied while the device runs idle, and a photo then arrives. The user runs that copy for a moment, and returns to the later store. The photo is gone.

**Cause.** The next file is named with the mark that the copy has stored. So `findLitter` in `kv/sqlitekv/litter.go` takes it for what a commit of its own has left.

**Script.** `cases/bug-ops-live-copy-that-is-put-back-erases-the-next-photo`.

**Fix.** The mark is gone. [Litter is now told](store-that-is-put-back-erases-later-photos.md) by a file that lies beside it only during its commit.

**Test.** `TestAnEarlierStoreErasesNoFileOfALaterOne`.
