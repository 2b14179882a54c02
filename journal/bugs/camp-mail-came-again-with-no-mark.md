# Mail that was read in a camp came to the next phone with no mark

**Who found it.** An independent random walk with camps, in 2 runs of 21. Their records were not kept.

**How it showed.** A phone took mail nearby, and was replaced before its ack reached a relay. The sender rightly sent that mail again, since the ack could be a thief's. The new phone showed it with no mark.

**Cause.** The new phone asked its owners, who had no ack. Only the sender had it, and dropped it as it queued the message again.

**Fix.** The sender keeps that ack, and adds it to the letter's `Upload`. An owner that knows the key to have ended keeps it without counting it, and shows it to the new phone. Nearby, `Deliver` says so itself.

**Cost.** About 130 bytes for each such upload. Relays of 3.0.0 drop the ack, so the mark needs an upgraded way to one owner.

**Not chosen.** `Ask` can already show acks. But an owner that had yet to hear of the key's end would count a thief's, and the message would be lost.

**What cannot be had.** If the ack never left the lost phone, all that remains is as if the letter had never come. To mark that case would mark every message that is sealed again.

**Tests.** `TestMailThatAFormerPhoneTookNearbyIsMarkedAtTheNext` and `TestMailWhoseAckWasLostWithTheFormerPhoneComesToTheNext`.
