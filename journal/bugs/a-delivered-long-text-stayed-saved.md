# A long text that had arrived stayed `saved`

It was a delay: the state was true, and nothing was lost.

**Who found it.** `UPGRADE_FROM` with `FAULTS=all cases/load`, seed 950205, once.

**How it showed.** A long text was repeated just as its recipient's folder was copied, and that folder was later destroyed. The repeat still showed `saved` after 200 s.

**Cause.** The record is gone, so this is the cause of a script with the same outcome. The copy's ack of the letter arrived, and its ack of the body did not. The other copy answers for
no file of its twin's for a day, and the sender waits for that answer. 460 timings of the load's own steps had missed this, since both acks leave after one commit.

**Tried.** A recipient has the body before it acknowledges the letter, so the sender can take that ack for both. That is three lines in `takeAnswer`, and `earlyAck` goes. But three tests of the outbox
then fail, because they hold rule 25 for a body's claim too, and a new phone also goes by that claim's ack to hide a repeat. It was not kept: the rule should change at both ends or at neither.

**Not safe.** An owner's notice could say that the claim is on a body, and the other copy then answer at once. A liar would say so of an attachment, and have it deleted.

**Fix.** The owners keep the letter while the claim lasts, and give it to [a store that lacks its message](a-restore-gave-up-a-saved-file.md). The letter is signed, and says which blob is its body. So the other copy answers for that one at once.

**Test.** `TestALongTextIsDeliveredOnceItsLetterIsAcknowledged`.

**If the letter came to both copies.** The living copy erased its key as that of any repeat, so the cover no longer opened, and the sender showed `saved` for a day again.
It now notes the body's answer before it erases the key. Release 4.0.0 does not, so a text that a copy took before the upgrade can still wait that day, as at seed 1030205. That this was its cause is likely, since the record shows no keys.
