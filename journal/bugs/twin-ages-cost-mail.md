# A list of ages from a twin folder cost long messages

**Who found it.** An independent test of the clients. It was a known issue. The false repair was a lead from the fix before it.

**How it showed.** Two copies of one folder both ran, and `mail.db-ages` went from one into the other. The repair dropped up to 4 of 64 messages from a sound `mail.db`,
in 6 of 13 such swaps on the real programs. Also, a turn on 2.0.0, a commit and a kill made the next start repair a sound store.

**Cause.** The list knew a page only by its age, and both folders count the same ages. So the twin's writes looked like writes that this file had missed.
And the list was compared with a page only when that was read, by which time a commit might have been built on it.

**Fix.** The list also keeps four bytes of each page's ciphertext. A page is blamed only if the file has a page that the list knows by those bytes, from the same
log or a later one. Otherwise the pages are believed, if SQLite finds them whole, and the device warns. Every start looks for one page of the list's last checkpoint,
so a strange list or a turn on 2.0.0 is dealt with before any commit.

In 400 random pairs of folders, the swap cost rows in 245 before and in none after. Of 2,400 files with pages put back, the same number gave a garbled row before and after: 8.
Each had half of its file put back, in a store that 2.0.0 had written.

**Cost.** The list is twice as large, 0.2% of `mail.db`. A start reads one more page, and all of them after a turn on 2.0.0 or some kills in a checkpoint.

**Dropped.** Believing the pages when some are newer than the list and some older: a twin that is ahead on every page shows no such mix. A checksum in each long row:
it changes `mail.db`, and the rows that 2.0.0 wrote would have none. Putting every long row in a file: two more syncs for each.

**Left.** A copy of a running folder that lasts over two checkpoints can look like a twin, if the second rewrote all that the copy has of the first. It is believed only if it is whole.

**Tests.** `twin_test.go` in `sqlitekv`. Its first test replaces the known bug's, and has that case among five.
