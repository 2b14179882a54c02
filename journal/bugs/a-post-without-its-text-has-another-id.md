# A post that comes again without its text has another id

**Open,** and held by `TestKnownALongPostKeepsItsIDWhenItComesAgainForItsFile`. It was found after the code of 5.0.0 was frozen, by upgrade 1030502 of `FAULTS=all cases/load`. Nothing is lost.

**How it showed.** A phone took a post of 34 kB, and was wiped before it had the post's file. `recover` brought the post again on her next phone, with the file whole, marked `may_repeat` and `incomplete`.
Its id differed from the one that its sender and the lost phone had shown. So a script that drops repeats by id keeps this entry.

**Cause.** A post's id is a hash of its content, which its reader works out (`NamePost` in `inbox/messages.go`). A text of over 4 KiB is gone by then, so the hash is of an empty text.

**Not tried.** The letter has the long text's blob, so both ends could hash that instead. But 4.0.0 would then show other ids for the same posts.
