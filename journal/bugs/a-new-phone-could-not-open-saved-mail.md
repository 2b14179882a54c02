# A new phone could not open its predecessor's saved mail, and was told of it late

Covers L8 and K23. **Found** by an audit of the stated limits, and in this journal. It was the commonest loss: 1,164 messages in 175 of 5,600 simulated runs.

**How it showed.** Three texts were saved for a phone that was then replaced, and their sender was revoked. Nothing could read them, though the relays had the letters and a backup had the keys
(`bug-known-new-phone-loses-mail-that-its-backup-could-open`). If the sender was only restored, and the relays restarted, the new phone heard of the gap after a day
(`bug-known-relays-restart-hides-lost-mail-from-a-new-phone`).

**Cause.** Relays gave a letter only to the key that it was sealed for. They reported it only once they guessed that its sender would not send it again, and one ground for that guess was kept in memory.

**Fix.**

- `driftwood recover BACKUP` reads the former phone's keys, and asks the owners for its letters, refused ones included (`endpoint/recovery`, `relay/mailbox/leftovers.go`). Only the name's present phone is served.
  It takes a letter that two owners give, so one liar can neither hide mail nor replay what was delivered. It acknowledges each id under its own key, so a sender that returns repeats nothing.
- A lost phone's claims are now handed on with its letters, or a burn would cost its long texts and files. As with the letters, a relay that has no room for them holds up no verdict.
- Owners list all mail that has not been sent again 30 s after the loss, and until then call their list partial. The guess is deleted.
- The simulation requires a gap for saved mail that a former phone never took. Its storms now recover mail too.

**Cost.** A new phone reports an `unsure` gap for a sender who is merely away, and who may still send that mail. A recovery fetches each letter three times. A burn or a move also copies lost phones' files.
There is one new frame, which a relay of 3.0.0 skips, so a recovery needs two upgraded owners.

| Also considered | Why not |
| --- | --- |
| Store the old keys in the new phone | A backup's keys also open what was deleted after it was made. A recording and the seized new phone would then open that. |
| Let the restored old phone fetch its own mail | So could its thief. |
| Push the letters through the inbox's queues | Their rules for order and repeats rest on answers under the device's own key. |

**What is left.** Letters that release 2 sealed are counted as unopened. A file whose text the old phone had acknowledged is recovered only if [the backup has that text](lost-phones-awaited-file-vanishes-untold.md). A recovery needs links, and does not go by pouch.

**Tests.** Those in `internal/relay/leftovers_test.go`, and `TestANewPhoneRecoversTheMailOfTheLostOne` on the real commands.

**Changed checks.** `TestAReplacementIsToldOfSavedMailThatNobodyWillSendAgain` required silence about an absent sender for a day. It now requires the gap at once.
`checkFilesDelivered` looked for a phone's ack of a file only among the claims that were sealed for that phone, and so failed `Harsh` 5400205, where the new phone had recovered and acknowledged the file.
It now looks for that phone's own ack.
