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

**Open.** Without the witness page, any turn on 2.0.0 excuses a missing log. So a folder that lost its log and then ran on 2.0.0 does not report that loss.
`TestKnownATurnOnAnOldReleaseDoesNotExcuseALogThatItNeverHad` in `sqlitekv` shows it, with pages rewritten as 2.0.0 would write them.
