# Two phones had a message only between them

Found by seeds 9300655 and 9329755 of `TestHarsh`, at 8343c290.

**Cause.** A message had two files. The first phone declined one, and was replaced. The second fetched the other, and was replaced too.
The sender sealed the message again, since it wants one phone's acks of all the parts. But the third phone had another rule: each part needed an ack of *any* former phone.
So it showed nothing, and repeated those answers under its own key. The sender then showed `delivered`, with a file `lost` that the second phone was still fetching.
Had each phone fetched one file, it would have shown both as complete, and no check would have noticed.

**Fix.** A replacement passes over a message only if two owners count one phone's acks of all of it, which is the sender's rule. It repeats that phone's answers alone.
The simulation's `formerPhoneAcked` now asks the same.

**Test.** `TestAReplacementGetsAMessageThatTwoPhonesHadOnlyBetweenThem`.
