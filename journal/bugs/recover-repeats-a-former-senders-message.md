# `recover` brings back a delivered message whose sender has a new phone

**Who found it.** An independent check of the record, by reading `recover`.

**The promise.** BAK-5: mail that the old phone had received does not come again.

**How it shows.** A backup awaits a message's file. The phone then fetches the file, deletes the message, and is lost. The relays keep the file for another recipient.
`recover` shows that message again, marked `may_repeat`, if its sender had been replaced and had written from the new phone before the backup. It also does so if the lost phone deleted the message without fetching the file.

**Cause.** `ReadAwaited` in `endpoint/inbox/awaited.go` takes the message's key to be that of the name's last message. So it asks the owners about a claim that never was, and [the earlier fix](recover-brought-a-delivered-message-back.md) has no effect.
The want's own row has the claim's id. In the second case, `TakeReply` in `endpoint/recovery/awaited.go` ignores a claim that was answered with `FileMissed`.

**Script.** `cases/bug-record-recover-repeats-a-former-senders-message`, and the same with `DECLINE=1`.

**Fix.** The recovery asks about the claim's id as the backup has stored it. Test: `TestASendersNewPhoneHasNoRecoveryBringADeliveredMessageBack`.

**The second case cannot be told from a loss.** A phone that deletes a message unfetched answers `FileMissed`. So does an earlier copy of that phone which never had the message, and relays then
[keep the file for the store that awaits it](a-standby-gave-up-the-first-laptops-file.md). The two answers have the same fields under the same key. If `recover` believed them, it would drop a saved file that nobody has seen
or declined. So the message comes, with `may_repeat`, and the manual says so.
