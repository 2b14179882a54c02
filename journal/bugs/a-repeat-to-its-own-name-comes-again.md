# A restored device's repeat to its own name comes again

**Who found it.** [A check of the record](../check-of-the-record-with-repeats.md). A review found that only the manual had been changed for it.

**The promise.** MAIL-8: a repeat under one `--id` is one message.

**How it shows.** A device sends to itself under a key, is restored from before that, and repeats the send. The inbox has the message once, but a script that read it before the restore reads it again, with no mark.

**Cause.** Mail to a device's own name has no `Once` field (`onceField` in `endpoint/outbox/keys.go`). The device would hold both secrets of that hash, so whoever seized it could test a guess at a deleted text.

**Fix.** Such mail has the empty field `Forgetful` by itself, which says only that it was sent under a key. For the 30 days after it went back, the device marks each `may_repeat` (`mayBeResentToItself`).
It goes by what it knows on receiving, so a folder that was put back by hand marks a send from before it found that out.

**Not chosen.** Hiding the repeat needs that hash. A mark at the owners for the key's tag would spare new keys the mark, but needs a new field, and the arrears that go with such marks.

**Cost.** In those 30 days a send to itself under a new key is marked too.

**Test.** `TestARestoredDevicesRepeatToItsOwnNameIsMarked`.

## Two other limits from that review, which break no promise

| The manual says | Why no promise is broken |
| --- | --- |
| Mail that a lost phone had read in a camp can come again without `may_repeat`, through a sender or relay of 3.0.0. | CAMP-7 promises that such mail is sent again, and the manual of 3.0.0 that she may get it twice. The mark is new in 4.0.0, and [those programs drop the ack](camp-mail-came-again-with-no-mark.md) that it rests on. |
| A second running copy can send a message that the first has cancelled. | MAIL-9 excepts a sender's older backup that is restored, and such a copy is one. While it runs apart, it has seen the same as a copy whose message was never cancelled. MAIL-5 requires that one to send. |
