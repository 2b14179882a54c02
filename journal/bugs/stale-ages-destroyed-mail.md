# A list of ages that was out of date destroyed sound mail

Covers mail-stale-ages-file-destroys-sound-mail and wrong-last-release-in-between-is-called-damage.

**Who found it.** Independent tests of the upgrade. The second was a known issue, which claimed that no mail was lost.

**How it showed.** After 2.0.0 had used an upgraded folder, the next start warned of a failing disk and erased 20 of 90 messages. An older `mail.db-ages` beside a
sound `mail.db` cost 2 of 120.

**Cause.** Wherever a page and the list differed, the page was blamed. A salvage then dropped each long row that went on in such a page.

**Fix.** The pages are believed where they bear each other out.

| What is found | What follows |
| --- | --- |
| Several pages with no age, in a file that SQLite finds whole | 2.0.0 wrote them. The list is corrected, and nothing is reported. |
| A page that is newer than the list | The list went back. Every row is kept, and the device warns. |
| A whole file, and perhaps its log, from before all that the list has | The same. |
| Any other page that is older than the list | It has missed a write, and holds another row's bytes. As before, the row is given up and reported. |

The test of that showed the opposite fault too: a leaf that had gone back read on in a page that another row had taken since, and so gave a garbled row.
In a file that is not whole, such a row now goes on only in pages that are no newer than its leaf.

A later test of the clients found that another device's list, or one from before a salvage, still cost 9 of 81 messages: it is older than some pages and newer than others.
The list's checksums now depend on the store's key, and a salvage's pages go on above the old ages.

**Cost.** A salvage reads the store once more, or twice.

**Dropped.** Reading long rows from pages of any age, which gives the bytes of one message as another's. Leaving a mark for 2.0.0 to remove: it
touches no other file in every run.

**Left.** If 2.0.0 changes only one page that has an age, that looks like a lost write, and is reported. A `mail.db` from before the upgrade that is put back alone looks
like 2.0.0's work, and is told only by the relays. A list from a twin folder has [its own page](twin-ages-cost-mail.md).

**Tests.** `doubt_test.go` and `foreign_test.go` in `sqlitekv`.
