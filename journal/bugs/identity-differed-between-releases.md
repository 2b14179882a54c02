# A message was not known under its other identity

Covers mail-backup-under-the-other-release-repeats-texts.

| Who found it | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| An independent test of the guards, on the real programs of both releases | Queued texts came twice, under the same ids, when one release had sent them and a backup was restored under the other. | A message with a salt was known only by a hash of that, and one without only by its id. | The name of a salted trace begins with a hash of the id. A message without a salt is a repeat by its id, as it is on 2.0.0. One with a salt is also a repeat if the inbox has one that says all the same. | `TestAMessageThatBothReleasesSendComesOnce` |
| A reading of the code | The sender of a garbled letter saw `delivered`, and no report. | The recipient can name such a letter only by its place. The sender looked under the message's id, which differs in a Synthetic segment, for a post, and for mail that was sealed again. | The sender keeps that name with the message. | `TestASenderHearsThatItsLetterWasGarbled` |

**Cost.** About 5 bytes in each trace at the recipient, and 16 in the sender's row.

**Dropped.** A second trace for each message, under its id. Folders then grew by 163 bytes for each deleted message, against 79.

**What no recipient can fix.** If 2.0.0 sent the text first, and the recipient has deleted it, the salted copy comes again. All that is left of the first is its id, which a thief
knows too. To drop a letter for that alone would let a thief have saved mail dropped, and to keep a hash of the text would let a deleted one be guessed.

**What only 2.0.0's code could fix:** mail-sender-back-on-2.0-stalls-beside-one-dead-relay. That release seals the waiting letter, and can write no guard. The recipient sees the same frames
whether an honest sender has gone back beside a dead relay, or a thief has fooled one owner and another lies, while the third is slow and has the true letter. To take it early would lose saved
mail in the second case, and waiting loses none. The wait ends when the relay returns or is burned. A mark that made 2.0.0 salvage the outbox would give it a bare chain, but also a false report of a restore.

**A cell that is retired onto relays of 2.0.0** has a like limit (mail-retired-onto-2.0.0-repeats-files, on the real programs of both releases). They take a claim's ack only while they hold the claim, and skip the frame
that hands acks on. A sender that was away then repeats a file to a replacement. With new owners of this release it does not. Keeping the retired relays would not help, since a recount asks only the present owners.

**Tests of what is open.** `internal/endpoint/known_releases_test.go`.
