# After a short wake, a standby's repeats come again with no mark

**Who found it.** An independent check of the record, whose restored folders repeated their scripts' sends (`cases/load-and-repeat`, seed 77301).

**The promise.** MAIL-8, and `devices.md`: a restored recipient "asks its relays", and a new phone "shows the message, marked `may_repeat`".

**How it shows.** A phone wakes, takes 12 orders that were sent under keys, and is switched off ten seconds later. All are `delivered`. It is then replaced or restored, and the sender's standby repeats the 12 under their keys.
Seven are shown again under new ids, with no mark. After a wake of a minute, none is.

**Cause.** `leaveKeyMark` in `endpoint/inbox/keymarks.go` sends four marks at once, and holds the rest for 30 s, even on an idle link and through a clean stop.
`lostStoreShowed` then takes a missing mark for proof that the key is new. It does so even though the letter is `Forgetful`, and the owners have an ack to that sender which this store lacks.

**Script.** `cases/bug-record-short-wake-leaves-no-key-marks`, and the same with `RESTORE=1`.

**Fix.** A missing mark proves nothing if the lost store was in arrears (`endpoint/inbox/arrears.go`). A device says so to its owners before it puts off a sender's marks, and takes that back once two have them all.
A successor that is shown such arrears, and no later payment, marks each of that sender's keyed messages `may_repeat`, unless it can hide it.

The marks that leave at once were never confirmed, so full disks lost them. They are now also given again until two owners show them.

**Tests.** `TestARepeatIsHiddenOrMarkedThoughItsKeyMarkWasLostWithTheStore` and `TestAKeyMarkThatFullRelaysRefusedIsGivenAgain`.

**Cost.** Two more acks for each sender's burst, and a second giving of each mark that left at once. After a loss in arrears, new keyed mail from that sender has the mark for 30 days, if that sender has ever lost a store too.

**A second fix.** All stores that have gone back share one id for a sender's arrears. So a phone that was restored twice within 30 days replaced the second store's arrears with its own, and paid them.
Now such a store puts off no mark of a sender until two owners have shown that id to be absent or paid (`mayFallBehind`). Until then each mark leaves ahead of its message's ack, by link or by pouch.
The question rides on the one that confirms key marks, so no mail waits for it. `TestARepeatIsHiddenOrMarkedThoughItsRecipientWasRestoredTwice` shows the fix, and that paid arrears mark nothing.

**Its cost.** After a restore, each keyed message has two answers at once, for the first 30 s of a sender's mail or the first trip of a pouch. That lasts for up to 30 days if the lost store was in arrears with that sender. Each correspondent takes one more byte.

| Also considered | Why not |
| --- | --- |
| Send every mark before its ack | That was tried before. It cut a flooded cell's rate, and halved the acks of a pouch. |
| Confirm each mark of arrears at once | Two flood tests of the relay failed. On a link it now goes to one owner, and is confirmed with the key marks. |
| Ask the owners before taking each sender's first keyed message | Nearby mail would wait for relays after a plain restore, or be marked. |
| An id of its own for each store's arrears | A successor has no way to learn it. |
| Mark every keyed message whenever both ends have lost a store | `Forgetful` stays for good, so each new phone would mark a month of such a sender's mail. |

`TestAStandbyThatReadsItsCellmatesLateSendsFewNotices` counts those acks too. It takes 1.59 for each text at its own seed, against a limit of 1.75, but two of 30 other seeds now take 1.76 and 1.78.
