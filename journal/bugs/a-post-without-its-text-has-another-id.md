# A post that comes again without its text has another id

Row K29. It was found after the code of 5.0.0 was frozen, by upgrade 1030502 of `FAULTS=all cases/load`. Nothing is lost.

**How it showed.** A phone took a post of 34 kB, and was wiped before it had the post's file. `recover` brought the post again on her next phone, with the file whole, marked `may_repeat` and `incomplete`.
Its id differed from the one that its sender and the lost phone had shown. So a script that drops repeats by id keeps this entry.

**Cause.** A post's id is a hash of its content, which its reader works out (`NamePost` in `inbox/messages.go`). A text of over 4 KiB is gone by then, so the hash is of an empty text.

**Fix.** The sender adds the id to the field that names the long text, if the post has files. That field is no part of the hash, and 5.0.0 ignores what follows the secret in it.
A reader that has the text still works the id out. One that lacks it takes the sender's word, unless a recent message of that team has the id already.

**Not chosen.** Both ends could hash the long text's blob instead. But 5.0.0 would then show other ids for the same posts.

**Cost.** 16 bytes in such a letter, and as many fewer for the names and previews of any message's files. A member who lies can give her own textless entry, on a restored phone, the id of a post which that phone lacks. It still bears her name.

**Test.** `TestALongPostKeepsItsIDWhenItComesAgainForItsFile`.
