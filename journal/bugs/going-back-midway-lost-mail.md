# Going back to 2.0.0 while a jam was half freed lost mail

Covers mail-going-back-after-a-killed-unjam-loses-mail.

**Who found it.** An independent test of the clients. The changelog had warned of it.

**How it showed.** The first start on a disk that 2.0.0 had jammed was killed, and one command of 2.0.0 then ran. 137 of 711 delivered messages were gone.

**Cause.** Freeing the jam replaces the log's header. 2.0.0 took that log for empty and discarded it, with the only copy of many pages.

**Fix.** Before the header is replaced, `mail.db` gets a first page with a version that 2.0.0 refuses: "it was written by a newer version". The true page is written last,
when no other frame is left that a repair by 2.0.0 could apply. If the log is lost midway, this release takes that version for damage, and repairs the store.

**Cost.** Up to five more syncs, once.

**Dropped.** A header that SQLite refuses: 2.0.0 shows it to SQLite only if a whole commit follows, and the write that puts one in the first slot could be torn.

**Tests.** `backagain_test.go` in `sqlitekv`, which cuts the power at every step.

**Since nobody goes back any more,** the store no longer keeps a witness page with each commit, which told a log that 2.0.0 had emptied from a lost one. That saves a read for each commit.
A folder that has already gone back still opens: its ages are corrected, and the frames that 2.0.0 added to a log are read. At worst it warns of damage once, if it was killed just before it went back.
The first page that 2.0.0 refuses stays. It also shows that a half-emptied log is lost, and a folder whose upgrade is refused must not lose mail under its old program.

**A turn on 2.0.0 then hid a lost log.** Without the witness page, any pages that 2.0.0 had written excused a missing log. So did a log of its own, which it leaves when it is killed.
Now nothing excuses one: if the list of ages tells of commits that the log lacks, the store says that rows may be gone. Reading the witness that 2.1.0 stored would not have been enough,
since 2.0.0 may write that same page for its own reasons. The price is the needless warning above, which costs no row.
`TestATurnOnTheLastReleaseDoesNotExcuseALogThatItNeverHad` holds both cases, and `TestAStoreThatTheLastReleaseHasUsedSinceIsSound` now expects the warning after a kill.
