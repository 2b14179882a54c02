# A saved long text never reached a recipient that waited for many files

Covers S1: `next-many-photos-strand-a-long-text`.

**Cause.** A download that no relay can serve yet is parked, and each relay says when it has more. The device did not bound those. A relay keeps 512 transfers for a link, and ends the
oldest without a word. The text's body was the oldest, and nothing asked for it again.

**Fix.** Both ends share the bound, `wire.MaxFetches`, and the device keeps under it (`bulk/listen.go`). Past 384 the download that has listened longest hangs up. Those take
turns, in the polls' share of the link, and ever more slowly while nothing comes. A place that is freed goes to the next at once. A body hangs up last, and is fetched first.

Having the relay say which transfer it ends was weighed. The device would still have had to choose whom to ask for next, and a liar would not say.

**Test.** `TestALongTextKeepsItsTransfersWhileVeryManyFilesTakeTurns`. In the script both texts now come in 1.0 s, with all 960 photos.
