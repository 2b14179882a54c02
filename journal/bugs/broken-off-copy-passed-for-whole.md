# A copy that had broken off passed for whole, and an overwritten log caused a panic

Covers `mail-broken-off-copy-of-a-2.0-store-passes-for-whole`, and three leads: a store too large for the key's disk, a copier that sets a file's size first, and the panic.

**Who found it.** An independent test of the relay's folder.

**How it showed.** A store of 2.0.0 was copied back at all three relays, and the copy died with a log empty or at 256 KiB. The relays took it back. The copy was run again, and 0 of 100 saved texts arrived.
Now all do. A relay whose log had been overwritten like that could also panic at each start.

| Cause | Fix |
| --- | --- |
| A log without an end file counted as whole unless its size was odd. | It must hold the place where the next commit would start, with none begun there, and its last step must not be all zeros. |
| Any file named `commits-end` vouched for the log. | It must have a record that is no older than the checkpoint. Each start writes one. |
| A short store was opened for writing if the stand-in had no room for its copy. | With a stand-in it is left alone, until the relay is refilled or the stand-in is full. |
| A start skipped one number. The whole log of an earlier start then seemed to follow on, without that one commit, and in the place of all that had been confirmed since. | A start skips over a million numbers, by chance. Such a log is ignored, and the end file shows the loss. |
| `mailstore.Load` trusted that each segment has its sender. | A store that lacks one is damaged, and is set aside. |

**Cost.** One more sync at each start. A whole store of 2.0.0 is in doubt if its last commit fills the log (one in 64), or if it has had no commit since its first checkpoint. That matters only once the relay has
a stand-in. Its cellmates then refill it, and it sets that store aside. If two or three of a cell are in doubt, the operator renames their stand-ins, as the log says.
A short store that the key's disk has no room for is no longer read in place beside a stand-in.

**Failed attempt.** Never taking back a store without an end file, and only reading it whenever it changes. That is simpler, and loses nothing. But such a store may lack a revocation, so a cell
whose three whole stores were put back delivered nothing until the operator stepped in.

**A bug of this fix** (`wrong-kill-in-the-merging-start-doubts-a-whole-store`, from an independent test of it). A start that was killed between its checkpoint and its write of the end left a whole store
in doubt, as if 2.0.0 had run on it. A start now skips to a round number, by which its checkpoint is known. No commit can have followed one that the end file has not reached.
At first that also let a blank log pass beside an end file of an earlier start, so the logs are checked too. Only an older copy's own logs and end file, under newer tables, cannot be told from such a kill.

**Left open then.** Three broken copies of a 2.0.0 store are byte for byte what 2.0.0 could have left: one whose size was set first, and that died between two records of the last 256 KiB; one with the newer log
empty, if 2.0.0 was killed in a checkpoint; and one that lacks only unused bytes. The first two lack mail. After any of them the relay takes the store back, and a second copy overwrites its live log. It reports
that as a lost store. [Since fixed](relay-guessed-its-store.md).

**Tests.** `pebblekv/copies_test.go`, `daemon/spliced_test.go` and `formats/halfcopied_test.go`.
