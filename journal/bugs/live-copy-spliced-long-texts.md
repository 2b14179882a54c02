# A copy of a running folder spliced long texts

Covers mail-live-copy-splices-long-texts and N29.

**Who found it.** An independent test of the store, on the real programs.

**How it showed.** A running folder was copied file by file. 5 of 30 copies panicked at every start, on a row that did not parse, and a few showed a text with another's bytes.

**Cause.** A long row goes on in further pages. The repair trusted such a page if it agreed with the list of ages, even when the row's leaf was later than the list. Both the page and the
list had then missed a write.

**Fix.** In a file that is not whole, a leaf or a page that is later than the list goes only with pages that were written together with it. Other long rows are given up, with the usual warning.
On the real programs 15 of 15 new copies were sound, and so were the 11 that were checked of those that had failed and had a list of this release.

**Cost.** Such a copy loses more long rows: about 5% more of all rows in the test.

**What that left (N29).** A copy without a usable list has nothing to compare its pages with, and could still garble a row. So could one that passed SQLite's check by chance.
Reading the code showed a second way, which needs no long row: SQLite uses a row's id again, so an index of one moment can lead to a row of another.

**Second fix.** A row that spans pages ends in a checksum of its key and value, and every read compares the row's key with the index's. Either mismatch is damage, and the repair follows.
Older rows get their checksums once, in steps, after the store has the present format. Before that nothing changes, so that a release whose upgrade was refused can still use its folder.

**Weighed.** A column for the checksum: earlier releases insert four values into `spares`, and would fail. A table of checksums: its pages can be of another moment too.
A file for every long row: two more syncs for each text over 4 kB.

**Dropped.** Discarding a log that is older than the newest page: beside a stale list, that log may hold confirmed commits.

**Tests.** `livecopy_test.go` and `checksum_test.go` in `sqlitekv`.
