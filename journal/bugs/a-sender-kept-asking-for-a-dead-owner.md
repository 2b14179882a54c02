# A sender kept asking for a dead owner

Found by seed 9324621 of `TestHarsh`, at 8343c290.

The network had one cell. One relay was destroyed and never replaced. A second found that its store was lost, and with one cellmate left it had no two witnesses, so it counted no acks.
A camp's members keep what they delivered nearby until two owners count its acks. They could never get that here, and went on asking.

**The product's fault.** When two owners differ, a sender waits 30 s for the third. It repeated its question at the pace meant for silence: 18 times in each wait, and each repeat brought both full replies again.
Now it tries each way once, and then every 15 s. `TestOwnersThatHaveRepliedAreSeldomAskedAgainForTheThirdsSake` allows four repeats.

**The check's fault.** The seed still failed after that, since the check wants 20 s in which no device asks anything. But to stop asking would be wrong: an ack from nearby may be a thief's,
and the mail can go only once it is counted. The rounds slow down to one in six hours. With a burn of the dead relay added to the run, or a `republish`, the devices come to rest and the seed passes unexcused.
The check now overlooks just those questions, in just that state of the cell. `TestOnlyACellThatCannotCountAnAckTwiceExcusesQuestions` shows where that ends.

**K73.** With a link the asking ends after 30 days, when the acks are too old to count and two relays show that the key holds. By pouch it never ended, since that step needed the
relays' live time and a live look-up. It now takes both from the pouch. `TestNearbyMailWhoseAcksAreTooOldToCountIsLetGoByPouch` shows that. The first 30 days are as above, on purpose.
