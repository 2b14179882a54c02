# A text's ack deletes the only key to its saved file

**Open.** It breaks promise 2.

**Who found it.** `FAULTS=all cases/load`, seed 960122, once. The checker [had excused it](../review-of-changed-checks-5.0.0.md) for a while, and fails on it again.

**How it showed.** A phone takes a text with an attachment after its last backup, and is lost before it has the file. The sender has lost the
message too. `recover` on the new phone takes nothing and reports nothing amiss. The new phone has only a gap, which was `unsure` in that run.

**Cause.** The file's key is in the letter. The text's ack makes the owners delete that letter, though they keep the file until it has an ack
of its own. `mailbox.Store.Leftovers` also leaves out any letter whose ack counts. A recovery learns of awaited files only from the backup,
which is older than the text.

The simulation gave these results. In each, the owners still had the file when the recovery ended.

| Case | Seeds | The new phone gets the file |
| --- | --- | --- |
| As above | 44 | Never |
| The backup is made after the text came | 4 | Always |
| The lost phone never took the text | 4 | Always |
| The sender lives | 4 | Always |

**Best idea for a fix.** Nobody has tried it. Owners keep an acknowledged letter until each of its files is answered for or has expired, and hand it
on with the mailbox. They do not deliver it again, but list it in `Leftovers` with `Acked` set. The new phone then takes it as a possible
repeat, as it already does when an ack does not count. A recovery already asks two owners which files the lost phone fetched, and should ask that here too.

The letter would stay on relays for longer, where a stolen backup opens it. So a cancelled message, or one whose life has ended, must still go at once.

**Not preferred.** The phone could hold back the text's ack until it has the files. But a file that is put off would then keep a text that has come from being acknowledged.

**Test.** `TestKnownASavedFileOutlivesThePhoneThatTookItsText`.
