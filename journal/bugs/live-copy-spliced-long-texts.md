# A copy of a running folder spliced long texts

Covers mail-live-copy-splices-long-texts.

**Who found it.** An independent test of the store, on the real programs.

**How it showed.** A running folder was copied file by file. 5 of 30 copies panicked at every start, on a row that did not parse, and a few showed a text with another's bytes.

**Cause.** A long row goes on in further pages. The repair trusted such a page if it agreed with the list of ages, even when the row's leaf was later than the list. Both the page and the
list had then missed a write.

**Fix.** In a file that is not whole, a leaf or a page that is later than the list goes only with pages that were written together with it. Other long rows are given up, with the usual warning.
On the real programs 15 of 15 new copies were sound, and so were the 11 that were checked of those that had failed and had a list of this release.

**Cost.** Such a copy loses more long rows: about 5% more of all rows in the test.

**Open.** A copy without a usable list has nothing to compare its pages with, and can still garble a row. So can one that passes SQLite's check by chance: one in about 3,000 copies, of a store with three rows.
A garbled row that does not parse makes a command panic or hang. Only a checksum in each long row would close this. That changes `mail.db`, and was not tried.
`TestKnownACopyOfARunningStoreWithoutItsAgesGarblesNoRow` shows the first case.

**Dropped.** Discarding a log that is older than the newest page: beside a stale list, that log may hold confirmed commits.

**Tests.** `livecopy_test.go` in `sqlitekv`.
