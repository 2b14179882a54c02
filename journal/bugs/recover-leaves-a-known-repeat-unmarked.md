# `recover` shows a known repeat with no mark

**Who found it.** An independent check of the record (`cases/load-and-repeat`, seed 77321), in which a phone took four texts just as it was revoked. Their senders saw `delivered`.

**The promise.** BAK-5, and `devices.md`: `may_repeat` says that "a former phone may have shown it".

**How it shows.** A phone takes a text from a relay that has yet to hear of its revocation, so two owners keep its ack and do not count it. `recover` then shows that text on the new phone, with no mark.
If the sender sends it again instead, it is marked, as [an earlier fix](an-uncounted-ack-left-no-mark.md) intends.

**Cause.** `Leftovers` in `relay/mailbox/leftovers.go` gives a letter whose ack does not count, and says nothing of that ack. `Leftover.Take` in `endpoint/inbox/leftovers.go` asks the owners nothing, and never sets `MayRepeat`.
For the same reason it cannot see a former phone's key mark.

**Script.** `cases/bug-record-recover-leaves-a-known-repeat-unmarked`.

Open.
