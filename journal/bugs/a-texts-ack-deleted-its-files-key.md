# A text's ack deletes the only key to its saved file

It broke promise 2.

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

**Fix.** An owner keeps the acknowledged letter as the *cover* of the message's claims, until the last of those ends. It hands the cover on with
them, and lists it in `Leftovers` with `Acked` set while the file is stranded. The new phone takes it as a possible repeat. A phone that deletes
the message declines its files, so the letter still goes then.

**What the first sketch missed.** A claim is offered when its file's upload begins, so in a line of photos the text's ack comes first, and no owner
has the letter to keep. The sender therefore adds it to a first offer that follows the ack, which costs the letter's size once for each such file.
An owner that has only the ack gives no receipt, and asks for the letter at once.

The first build also took the cover of a message that the backup had, and so fetched a file that its user had declined. The backup's own copy now goes first.

A long text's body is gone by then. Its files come all the same, in a message that shows as `incomplete`.

**Not chosen.**

| Idea | Why not |
| --- | --- |
| The phone holds back the text's ack until it has the files. | A file that is put off would keep a text that has come from being acknowledged. |
| The key travels in the claim. | Every claim would pay for it, and it would need forward secrecy of its own. |
| The owners keep the body for as long as the files. | A body's claim can end before the file's is offered. |

**What remains.** A sender or an owner on 4.0.0 passes no cover on, nor do two entry relays on it.
The new phone is then told of a gap, as before. The letter also stays on the relays for longer, where a stolen backup opens it.

**Tests.** `TestASavedFileOutlivesThePhoneThatTookItsText`, `TestAFileIsRecoveredWithoutTheLongTextThatTheLostPhoneHad`, and
`TestTheOwnersKeepAnAcknowledgedLetterOnlyUntilItsFilesAreAnswered`. In every simulation, a saved file's letter must be on an honest disk that is to stay.

## One entry relay could remove the cover

An independent test found two ways, since nothing signs an offer's flags. The relay called the file a body, which got no cover. Or it held the claim until the text's ack,
and then passed the sender off as one of 4.0.0. Either way the file was `saved` with its key on no honest disk.

Owners now keep the cover for a body too. And they believe that a sender has no letter only from the sender itself, or from two entry relays. Until then they are silent, so it tries another.
In the simulation that costs a sender on 4.0.0 half a second for a file whose claim follows the ack (3.6 s against 3.1 s).

A receipt cannot say it in their place: it has no spare bit, and a liar could strip any addition, as if the owner ran 4.0.0.

**Tests.** Two more cases of `TestASavedFileOutlivesThePhoneThatTookItsText`, and `TestAFileIsSavedWithoutItsLetterIfItsSenderHasNone`.

[A restore lost such files too.](a-restore-gave-up-a-saved-file.md)
