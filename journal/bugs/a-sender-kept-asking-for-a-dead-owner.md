# A sender kept asking for a dead owner

Found by seed 9324621 of `TestHarsh`, at 8343c290.

The network had one cell. One relay was destroyed and never replaced. A second found that its store was lost, and with one cellmate left it had no two witnesses, so it counted no acks.
A camp's members keep what they delivered nearby until two owners count its acks. They could never get that here, and went on asking.

**The product's fault.** When two owners differ, a sender waits 30 s for the third. It repeated its question at the pace meant for silence: 18 times in each wait, and each repeat brought both full replies again.
Now it tries each way once, and then every 15 s. `TestOwnersThatHaveRepliedAreSeldomAskedAgainForTheThirdsSake` allows four repeats.

**The check's fault.** The seed still failed after that, since the check wants 20 s in which no device asks anything. But to stop asking would be wrong: an ack from nearby may be a thief's,
and the mail can go only once it is counted. The rounds slow down to one in six hours. With a burn of the dead relay added to the run, or a `republish`, the devices come to rest and the seed passes unexcused.
The check now overlooks just those questions, in just that state of the cell. `TestOnlyACellThatCannotCountAnAckTwiceExcusesQuestions` shows where that ends.

**K73 stays so, on purpose.** It needs a network of one cell: with three, the lost store finds its witnesses, and one trip of a pouch frees the mail. An attempt to let old mail go
once a pouch has confirmed the recipient's card changed nothing, since in that state only one relay can speak for the card too. To stop on one relay's word would lose mail that a thief had acknowledged.
`TestNearbyMailIsKeptOnlyUntilASecondOwnerCanCountItsAck` shows that the first trip after a `republish` ends it.
