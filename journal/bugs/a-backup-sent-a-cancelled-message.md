# A backup sent a cancelled message

Row L14. An audit of the stated limits found it, and an independent test showed it on the real programs.

**How it showed.** An order was queued, backed up and cancelled. After a restore it arrived, behind its correction.

**Cause.** Only the lost store knew of the cancel.

**Fix.** A device that cancels acknowledges a mark, made from the message's id, at its own relays when it next connects. They keep that for 30 days like any ack, also if they run 3.0.0.
A store that went back asks them about its unsaved mail before it uploads that. It drops a message only on its own signature, and never one that has a receipt.

**Cost.** A restored device's queue waits one round trip for each 16 messages, and about 20 s at most if its relays are silent. In a camp it also waits 20 s, once, for a link to them.
The first fix did not, and an independent test of the clients had the order reach a neighbour while the uplink was still connecting.

**What cannot be known.** A cancel that never left the lost phone. Nor can a device ask that has only a camp or a stick, or a copied folder whose [first relay does not show](a-cancel-waited-behind-key-marks.md) that it went back.

**Tests.** `TestARestoredSenderDoesNotSendWhatItsLostStoreCancelled` and `TestARestoredSenderThatHearsNothingOfCancelsSendsItsQueue`; `cancel_nearby_test.go` in `internal/endpoint`.

**A wrong guess.** The question first went the way of those about a replaced phone. A relay takes a question about the device's own name as a recipient's, and its reply then has no proof for a sender.
