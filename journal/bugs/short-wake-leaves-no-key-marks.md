# After a short wake, a standby's repeats come again with no mark

**Who found it.** An independent check of the record, whose restored folders repeated their scripts' sends (`cases/load-and-repeat`, seed 77301).

**The promise.** MAIL-8, and `devices.md`: a restored recipient "asks its relays", and a new phone "shows the message, marked `may_repeat`".

**How it shows.** A phone wakes, takes 12 orders that were sent under keys, and is switched off ten seconds later. All are `delivered`. It is then replaced or restored, and the sender's standby repeats the 12 under their keys.
Seven are shown again under new ids, with no mark. After a wake of a minute, none is.

**Cause.** `leaveKeyMark` in `endpoint/inbox/keymarks.go` sends four marks at once, and holds the rest for 30 s, even on an idle link and through a clean stop.
`lostStoreShowed` then takes a missing mark for proof that the key is new. It does so even though the letter is `Forgetful`, and the owners have an ack to that sender which this store lacks.

**Script.** `cases/bug-record-short-wake-leaves-no-key-marks`, and the same with `RESTORE=1`.

Open.
