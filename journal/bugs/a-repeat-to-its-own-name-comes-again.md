# A restored device's repeat to its own name comes again

Open.

**Who found it.** [A check of the record](../check-of-the-record-with-repeats.md). A review found that only the manual had been changed for it.

**The promise.** MAIL-8: a repeat under one `--id` is one message.

**How it shows.** A device sends to itself under a key, is restored from before that, and repeats the send. The inbox has the message once, but a script that read it before the restore reads it again, with no mark.

**Cause.** Mail to a device's own name has no `Once` field (`onceField` in `endpoint/outbox/keys.go`). The device would hold both secrets of that hash, so whoever seized it could test a guess at a deleted text.

**No fix was tried.** Hiding the repeat needs that hash. A mark would need only the key's tag, which no field carries by itself.

**Test.** `TestKnownARestoredDevicesRepeatToItsOwnNameIsHiddenOrMarked`.

## Two other limits from that review, which break no promise

| The manual says | Why no promise is broken |
| --- | --- |
| Mail that a lost phone had read in a camp can come again without `may_repeat`, through a sender or relay of 3.0.0. | CAMP-7 promises that such mail is sent again, and the manual of 3.0.0 that she may get it twice. The mark is new in 4.0.0, and [those programs drop the ack](camp-mail-came-again-with-no-mark.md) that it rests on. |
| A second running copy can send a message that the first has cancelled. | MAIL-9 excepts a sender's older backup that is restored, and such a copy is one. While it runs apart, it has seen the same as a copy whose message was never cancelled. MAIL-5 requires that one to send. |
