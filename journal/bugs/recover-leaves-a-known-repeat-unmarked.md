# `recover` shows a known repeat with no mark

**Who found it.** An independent check of the record (`cases/load-and-repeat`, seed 77321), in which a phone took four texts just as it was revoked. Their senders saw `delivered`.

**The promise.** BAK-5, and `devices.md`: `may_repeat` says that "a former phone may have shown it".

**How it shows.** A phone takes a text from a relay that has yet to hear of its revocation, so two owners keep its ack and do not count it. `recover` then shows that text on the new phone, with no mark.
If the sender sends it again instead, it is marked, as [an earlier fix](an-uncounted-ack-left-no-mark.md) intends.

**Cause.** `Leftovers` in `relay/mailbox/leftovers.go` gives a letter whose ack does not count, and says nothing of that ack. `Leftover.Take` in `endpoint/inbox/leftovers.go` asks the owners nothing, and never sets `MayRepeat`.
For the same reason it cannot see a former phone's key mark.

**Script.** `cases/bug-record-recover-leaves-a-known-repeat-unmarked`.

`Harsh` 32001755 at 1120191b was the same bug, and had been thought mended. The recovered message's file also stayed `pending`, though the lost phone had fetched it.

**Fix.** An owner says of each leftover letter whether it has an ack that does not count. If any that gives the letter says so, the message is marked `may_repeat`, and its files show as `lost` once two owners lack them.
That needs one upgraded owner. A keyed message of a sender that has lost a store is always marked, since a recovery asks for no key marks.
The simulation's `owesFiles` accepts `lost` only for a file that a former phone acknowledged, and that was never sent to this one.

**Test.** `TestARecoveredMessageThatTheLostPhoneHadAcknowledgedIsMarked`.
