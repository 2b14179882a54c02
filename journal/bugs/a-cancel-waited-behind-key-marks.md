# A folder that was put back sent a cancelled text

**Who found it.** An independent check of the record: `cases/load-and-check-3`, seed 59111.

**How it showed.** A text was cancelled on a connected phone, which was stopped 1.4 s later. An older copy of its folder was put back by hand, and sent the text.

**A wrong guess.** The copy was thought to have uploaded the text before it found that it went back. The record rules that out: it showed `restored` while the recipient still had no phone.
So the mark of the cancel had not reached two relays. The record has no frames, and does not show why.

Reading found one way to lose such a mark, and the guess turned out to be a second bug. Both were reproduced in the simulation.

| Cause | Fix | Test |
| --- | --- | --- |
| The mark of a cancel shared a timer with key marks, which rest for up to 30 s on a busy cell. That phone had just restarted under keyed mail. | Answers and key marks go in separate batches, and only key marks rest. | `TestACancelDoesNotWaitBehindKeyMarks` |
| With no reboot, a folder uploaded its queue beside its greeting, before any relay could show that it went back. | Mail that an earlier run could still have cancelled waits for a relay's welcome, which follows the answer to the greeting. | `TestAFolderThatIsPutBackDoesNotSendWhatItsLostStoreCancelled` |

**Cost.** One round trip at a start, for mail that an earlier run wrote and never sent.

**What is left.** The first relay to answer may know nothing of the lost folder's runs, or may lie. To wait for a second would hold every start's mail for the slower relay.
